"""Writes the fixture of a cluster that has changed its members and its schema, and has accepted two losses.

Run it like release_fixtures.py. Every added member is removed again, so the fixture names no address that is dialed.
"""

import sys
import time
from pathlib import Path

from fault_steps import create_writer, declare_destroyed, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, build_tallies, run_checks
from membership_changes import add_replicas, get_cluster_directory, write_topology
from release_fixtures import SCHEMA, SETTINGS, save_fixture, write_initial_data

ADDED_SCHEMA = """
[keyspaces]
assists = { type = "counter" }
drafts = { type = "tally", triggers.drafted = { at_least = 1, groups = ["payer"] } }
leaders = { type = "top(2)" }
finals = { type = "slots(1)", requires_seal = true, home_region = "eu", triggers.split = { disputed = true } }
goals = { type = "tally", max_amount = 3 }
scores = { type = "map(max)" }

[keyspaces.players]
type = "record(badges: set, lap_ms: min)"
triggers.champion = { contains = "gold", at = ["badges"], groups = ["mailer"] }
triggers.fast_lap = { at_most = 80, at = ["lap_ms"], groups = ["mailer"] }
"""
CHANGED_SCHEMA = """
[keyspaces]
goals = { type = "tally", max_amount = 3, triggers.scorer = { at_least = 1, groups = ["mailer"] } }
scores = { type = "map(max)", progress_cap = 100, progress_top = 3 }
"""


def change_schema(cluster: Cluster) -> None:
    cluster.run_latchdb("schema", "apply", cluster.write_file("added.toml", ADDED_SCHEMA), at="eu-1")
    cluster.write_updates(
        "eu-1",
        ("INCRBY", "assists:ada", 4, "DOT", create_writer(cluster, "eu-1"), 1),
        ("SCORE", "leaders:may", "ada", 90),
        ("FILL", "finals:1", 0, "ada"),
        ("FILL", "finals:2", 0, "bob"),
        ("SEAL", "finals:1"),
        ("TALLY", "goals:ada", "match-1", 3),
        ("MAX", "scores:1", 70, "AT", "ada"),
        ("MIN", "players:ada", 79, "AT", "lap_ms"),
    )
    changed_path = cluster.write_file("changed.toml", CHANGED_SCHEMA)
    cluster.run_latchdb("schema", "apply", changed_path, "--no-backfill", at="eu-1")
    moved_path = cluster.write_file("moved.toml", '[keyspaces]\npasses = { type = "counter", home_region = "eu" }\n')
    cluster.run_latchdb("schema", "move", "assists", "passes", "--schema", moved_path, "--yes", at="eu-1")
    cluster.run_latchdb("schema", "retire", "drafts", "--yes", at="eu-1")


def add_region(cluster: Cluster, region: str) -> list[str]:
    """Starts three replicas, counts an increment there, and returns their names."""
    names = [f"{region}-{number}" for number in (1, 2, 3)]
    add_replicas(cluster, "eu-1", region, {name: name for name in names})
    cluster.start_replicas(*names)
    cluster.run_latchdb("bootstrap", "--cluster-directory", get_cluster_directory(cluster))
    cluster.require_readiness(*names)
    retry_update(cluster, names[0], "INCRBY", f"shots:{region}", 9, "DOT", create_writer(cluster, names[0]), 1)
    cluster.require_replies(EU_NAMES, ("PROGRESS", f"shots:{region}"), 9)
    return names


def change_members(cluster: Cluster) -> None:
    directory_option = ("--cluster-directory", get_cluster_directory(cluster))
    add_replicas(cluster, "eu-1", "eu", {"eu-4": "eu-a"})
    cluster.start_replicas("eu-4")
    cluster.require_readiness("eu-4")
    time.sleep(5)  # It becomes a voter.
    cluster.kill_replicas("eu-4")
    topology = write_topology(cluster, "eu", {"eu-4": "eu-a"})
    cluster.run_latchdb("replica", "set-address", "--topology", topology, *directory_option, at="eu-1")
    cluster.run_latchdb("replica", "remove", "eu-4", *directory_option, at="eu-1")
    add_region(cluster, "us")
    cluster.run_latchdb("replica", "remove-region", "us", "--yes", *directory_option, at="eu-1")
    cluster.kill_replicas(*US_NAMES)


def accept_losses(cluster: Cluster) -> None:
    names = add_region(cluster, "ap")
    cluster.kill_replicas(*names)
    declare_destroyed(cluster, names, at="eu-1")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    time.sleep(3)  # Every replica writes a checkpoint.
    cluster.kill_replicas("eu-2", "eu-3")
    cluster.delete_data("eu-2", "eu-3")
    cluster.start_replicas("eu-2", "eu-3")
    time.sleep(8)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    cluster.require_readiness(*EU_NAMES)


def write_fixture(cluster: Cluster) -> Verdict:
    output_directory = Path(sys.argv[2]).resolve() / "operations"
    cluster.start_regions("eu", *SETTINGS, "--set", "settings.checkpoint_interval_ms=2000", schema=SCHEMA)
    write_initial_data(cluster)
    change_schema(cluster)
    change_members(cluster)
    accept_losses(cluster)
    retry = ("INCRBY", "shots:ada", 6, "DOT", create_writer(cluster, "eu-1"), 1)
    cluster.write_updates("eu-1", *build_tallies("wins:eve", 1), retry)
    save_fixture(cluster, output_directory, retry)
    return Verdict(True, f"wrote {output_directory}")


if __name__ == "__main__":
    run_checks(write_fixture)

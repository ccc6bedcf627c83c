"""Writes the data directories and backups of a release, and reads back what they contain.

Run `PYTHONPATH=tests/faults/lib python3 -m release_fixtures BASE_PORT OUTPUT_DIRECTORY` in a directory whose
target/release/latchdb is that release. Never rewrite the fixtures of a release.
"""

import json
import re
import shutil
import sys
import time
from pathlib import Path

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from resp import Command, Error, Reply

SCHEMA = """
[keyspaces]
wins = { type = "tally(100)", triggers.prize = { at_least = 2, groups = ["payer"] } }
laps = { type = "tally", triggers.race = { at_least = 1, first = 3, groups = ["payer"] } }
rounds = { type = "slots(2)", triggers.decided = { outcome = "decided", groups = ["brackets"] } }
archive = { type = "slots(1)" }
shots = { type = "counter", progress_cap = 1000 }
season = { type = "map(max)" }
obsolete = { type = "max" }
"""
ADDED_SCHEMA = '[keyspaces]\nbadges = { type = "set", sealable = true }\n'
SETTINGS = ("--set", "settings.eviction_threshold_bytes=1", "--set", "settings.log_segment_bytes=16384")
ARCHIVE_KEY_COUNT = 200
REMOTE_QUERY: Command = ("ATLEAST", "wins:ada", 3)
QUERIES: list[Command] = [
    *[("PROGRESS", key) for key in ("wins:ada", "wins:bob", "wins:eve", "shots:ada")],
    *[(name, f"rounds:{index}") for name in ("FINAL", "OUTCOME", "CONFLICTS", "FILLED") for index in (1, 2, 3)],
    *[("FINAL", f"archive:{index}") for index in range(0, ARCHIVE_KEY_COUNT, 20)],
    *[("FINAL", key) for key in ("season:1", "season:unwritten", "badges:ada")],
    ("ATLEAST", "season:1", 100, "AT", "ada"),
    ("ATLEAST", "obsolete:a", 1),
    *[("FEED", *feed) for feed in (("prize", "payer"), ("race", "payer"), ("decided", "brackets"))],
]


def read_contents(cluster: Cluster, name: str) -> dict[str, Reply]:
    """Returns the replies of replica `name` to `QUERIES`, and its export."""
    contents = {}
    for query, reply in zip(QUERIES, cluster.open_session(name).execute_pipeline(QUERIES), strict=True):
        if isinstance(reply, Error):
            reply = reply.code
        elif query[0] == "FEED":
            reply = sorted(reply[1])
        contents[" ".join(map(str, query))] = reply
    export_path = cluster.directory / "rows.jsonl"
    export_path.unlink(missing_ok=True)
    cluster.run_latchdb("export", "--output-file", export_path, at=name)
    # Releases up to 0.3.0 do not repeat the `value` of a tally in `tally_total`.
    rows = re.sub(r'("value":("\d+").*),"tally_total":\2', r"\1", export_path.read_text())
    return contents | {"export": sorted(rows.splitlines())}


def write_initial_data(cluster: Cluster) -> str:
    """Returns the writer of the increments."""
    cluster.run_latchdb("schema", "apply", cluster.write_file("added.toml", ADDED_SCHEMA), at="eu-1")
    cluster.run_latchdb("schema", "retire", "obsolete", "--yes", at="eu-1")
    writer_id = cluster.execute_command("eu-1", "WRITER")
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 2), *build_tallies("wins:bob", 3))
    cluster.write_updates("eu-1", ("INCRBY", "shots:ada", 5, "DOT", writer_id, 1))
    cluster.write_updates("eu-1", ("FEEDACK", "prize", "payer", "wins:ada"))
    for player in ("zoe", "ada"):
        cluster.write_updates("eu-1", ("TALLY", f"laps:{player}", 1))
    cluster.write_updates("eu-1", *[("FILL", f"archive:{index}", 0, index) for index in range(ARCHIVE_KEY_COUNT)])
    fills = [(1, 0, "ada"), (1, 1, "bob"), (2, 0, "ada"), (2, 0, "eve"), (2, 1, "bob"), (3, 1, "eve")]
    cluster.write_updates("eu-1", *[("FILL", f"rounds:{key}", index, value) for key, index, value in fills])
    cluster.require_replies(["eu-1"], ("FINAL", "rounds:2"), Error("CONFLICT"))
    cluster.write_updates("eu-1", ("RULE", "rounds:2", 0, "eve"))
    cluster.write_updates("eu-1", ("MAX", "season:1", 90, "AT", "ada"), ("MAX", "season:1", -7, "AT", "bob"))
    require_equal(cluster.execute_command("eu-1", "SADD", "badges:ada", "gold"), 0, "SADD")
    cluster.write_updates("eu-1", ("SEAL", "badges:ada"))
    cluster.run_latchdb("schema", "seal", "season", "--yes", at="eu-1")
    return str(writer_id)


def checkpoint_cold_files(cluster: Cluster) -> None:
    """A replica writes a checkpoint soon after it starts, and the next one a minute later."""
    directories = [cluster.get_directory(name) / "data" for name in EU_NAMES]
    require_equal(wait_until(lambda: all(any(path.glob("cold-*")) for path in directories), 30), True, "cold files")
    cluster.kill_replicas(*EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    has_checkpoints = wait_until(lambda: all(cluster.get_counter(name, "checkpoints") for name in EU_NAMES), 90)
    require_equal(has_checkpoints, True, "checkpoints")


def copy_data_directories(cluster: Cluster, output_directory: Path) -> None:
    shutil.copy(cluster.get_directory("eu-1") / "genesis.json", output_directory)
    for name in EU_NAMES:
        ignore = shutil.ignore_patterns("spare-*")
        shutil.copytree(cluster.get_directory(name) / "data", output_directory / name, ignore=ignore)


def save_fixture(cluster: Cluster, output_directory: Path, retry: Command) -> None:
    """`retry` is an increment that the cluster has counted."""
    output_directory.mkdir(parents=True)
    cluster.run_latchdb("backup", output_directory / "cluster.backup", at="eu-1")
    contents = read_contents(cluster, "eu-1")
    cluster.kill_replicas(*EU_NAMES)
    (output_directory / "contents.json").write_text(json.dumps(contents, indent=1) + "\n")
    (output_directory / "retry.json").write_text(json.dumps(retry) + "\n")
    copy_data_directories(cluster, output_directory)


def write_fixtures(cluster: Cluster) -> Verdict:
    output_directory = Path(sys.argv[2]).resolve()
    cluster.start_regions("eu", "--no-proxy", *SETTINGS, "--set", "settings.checkpoint_interval_ms=500", schema=SCHEMA)
    writer_id = write_initial_data(cluster)
    checkpoint_cold_files(cluster)
    retry = ("INCRBY", "shots:ada", 6, "DOT", writer_id, 2)
    cluster.write_updates("eu-1", *build_tallies("wins:eve", 1), retry)
    save_fixture(cluster, output_directory / "original", retry)

    cluster.restore_backup(str(output_directory / "original/cluster.backup"), *EU_NAMES)
    for name in EU_NAMES:
        config_path = cluster.get_directory(name) / "latchdb.toml"
        config_path.write_text(config_path.read_text() + "\n[settings]\nlog_segment_bytes = 16384\n")
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    retry = ("INCRBY", "shots:ada", 7, "DOT", cluster.execute_command("eu-1", "WRITER"), 1)
    cluster.write_updates("eu-1", *build_tallies("wins:eve", 2), ("TALLY", "laps:bob", 1), retry)
    cluster.write_updates("eu-1", ("FILL", "rounds:3", 0, "zoe"))
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:3"), ["zoe", "eve"])
    save_fixture(cluster, output_directory / "restored", retry)
    return Verdict(True, f"wrote {output_directory}")


def write_remote_fixture(cluster: Cluster) -> Verdict:
    """Saves region eu, which has the updates of region us only in its `remote-N` files."""
    output_directory = Path(sys.argv[2]).resolve() / "remote"
    cluster.start_regions("eu,us", "--set", "settings.log_segment_bytes=16384")
    # The first checkpoint follows the start, and must not have the updates.
    time.sleep(5)
    cluster.write_updates("us-1", *build_tallies("wins:ada", 3))
    cluster.require_replies(EU_NAMES, REMOTE_QUERY, 1)
    time.sleep(1)
    cluster.kill_replicas(*EU_NAMES, *US_NAMES)
    output_directory.mkdir()
    copy_data_directories(cluster, output_directory)
    return Verdict(True, f"wrote {output_directory}")


if __name__ == "__main__":
    run_checks(write_fixtures, write_remote_fixture)

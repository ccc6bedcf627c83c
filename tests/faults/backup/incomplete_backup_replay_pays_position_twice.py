"""The steps after the restore of an incomplete backup keep a race position that was paid before that backup.

Steps: cut off eu, the home region of a race with one position. `paid` wins it there, and `late` loses. Then take a backup in us with
`--allow-incomplete`, restore it, and follow docs/backup.md#restore: replay the updates since eu became unreachable in another order, and
acknowledge the events that were delivered since then.
Promises: Q18, and docs/backup.md#restore (nobody else wins a prize that has been paid).
Expected: `latchdb restore` names that start of the replay, and position 1 is delivered for no other key.

Tags: wrong
"""

from fault_steps import read_events
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from known_defaults_support import start_restored_cluster

SCHEMA = """
[keyspaces.wins]
type = "tally"
home_region = "eu"
triggers.race = { at_least = 1, first = 1, groups = ["payer"] }
"""
FINISHERS = [("TALLY", f"wins:{player}", "match-1") for player in ("paid", "late")]
ACKNOWLEDGEMENT = ("FEEDACK", "race", "payer", "wins:paid")


def read_positions(cluster: Cluster) -> dict[str, int]:
    return {key: position for key, _, position in read_events(cluster, "eu-1", "race", "payer", 3000)}


def read_restore_instruction(cluster: Cluster) -> str:
    cluster.stop_processes()
    topology = cluster.write_restored_topology(*EU_NAMES)
    options = ("--output-directory", "unused", "--insecure", "--allow-incomplete")
    return cluster.run_latchdb("restore", "incomplete.backup", "--topology", topology, *options).splitlines()[-1]


def check_position(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.run_action("partition", "eu", "us")
    cluster.write_updates("eu-1", *FINISHERS)
    require_equal(read_positions(cluster), {"wins:paid": 1}, "positions before the backup")
    cluster.write_updates("eu-1", ACKNOWLEDGEMENT)
    cluster.run_latchdb("backup", "incomplete.backup", "--allow-incomplete", at="us-1")

    start_restored_cluster(cluster, "incomplete.backup", "--regions", "eu,us", "--allow-incomplete")
    cluster.write_updates("eu-1", *FINISHERS[::-1])
    cluster.write_updates("eu-1", ACKNOWLEDGEMENT)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    positions = read_positions(cluster)
    instruction = read_restore_instruction(cluster)
    return Verdict(
        "wins:late" not in positions and "became unreachable" in instruction,
        f"wins:paid was paid for position 1; the feed delivers {positions}; `latchdb restore` prints {instruction!r}",
    )


run_checks(check_position)

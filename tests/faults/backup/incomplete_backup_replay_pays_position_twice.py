"""The steps after the restore of an incomplete backup keep a race position that was paid before that backup.

Steps: cut off eu, the home region of a race with one position. `paid` wins it there, and `late` loses. Then take a backup in us with
`--allow-incomplete`, restore it, and follow docs/backup.md#restore as written. Step 4 replays the updates since eu became unreachable, in
another order. Step 5 acknowledges the events that were "delivered since the backup", which are none.
CONTROL=1 extends step 5 to the events since eu became unreachable. Make that the default once the manual says so.
Promises: Q18, and docs/backup.md#restore (nobody else wins a prize that has been paid).
Expected: position 1 is delivered for no other key.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks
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


def check_position(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.run_action("partition", "eu", "us")
    cluster.write_updates("eu-1", *FINISHERS)
    require_equal(read_positions(cluster), {"wins:paid": 1}, "positions before the backup")
    cluster.write_updates("eu-1", ACKNOWLEDGEMENT)
    cluster.run_latchdb("backup", "incomplete.backup", "--allow-incomplete", at="us-1")

    start_restored_cluster(cluster, "incomplete.backup", "--regions", "eu,us", "--allow-incomplete")
    cluster.write_updates("eu-1", *FINISHERS[::-1])
    if IS_CONTROL:
        cluster.write_updates("eu-1", ACKNOWLEDGEMENT)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    positions = read_positions(cluster)
    return Verdict("wins:late" not in positions, f"wins:paid was paid for position 1; the feed delivers {positions}")


run_checks(check_position)

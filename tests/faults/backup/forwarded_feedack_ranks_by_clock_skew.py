"""Sequential replayed `FEEDACK`s to one replica keep their order, whatever the clocks of the race's home region.

Steps: restore a backup of a race whose home region is us. The clocks of its three replicas are 1 s apart. Replay 12 wins. Send
each `FEEDACK` to eu-1 in one session, after the `OK` of the previous one. Run `accept-loss`. CONTROL=1 has equal clocks.
Promises: G13 (clocks order only concurrent finishers), G5, Q18, and step 5 of docs/backup.md#restore.
Expected: the group `auditor` gets the positions in the order of the acknowledgements.

Tags: wrong
"""

import struct

from clock_faults import enable_clock_faults
from fault_steps import IS_CONTROL, read_events, retry_update
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster

SCHEMA = """
[keyspaces.wins]
type = "tally"
home_region = "us"
triggers.race = { at_least = 1, first = 12, groups = ["payer", "auditor"] }
"""
WINNER_KEYS = [f"wins:{position}" for position in range(1, 13)]


def check_positions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    enable_clock_faults(cluster)
    start_restored_cluster(cluster, "daily.backup", "--regions", "eu,us")
    for offset_seconds, name in enumerate(US_NAMES):
        with (cluster.get_directory(name) / "faults.bin").open("r+b") as file:
            file.write(struct.pack("4q", 0, 0, 0 if IS_CONTROL else -offset_seconds, 0))
        cluster.run_action("restart", name)
    cluster.require_readiness(*cluster.replicas)
    for key in WINNER_KEYS:
        retry_update(cluster, "eu-1", "TALLY", key, "match-1")
    cluster.require_replies(list(cluster.replicas), ("ATLEAST", WINNER_KEYS[-1], 1), 1)
    connection = cluster.open_session("eu-1")
    for key in WINNER_KEYS:
        require_equal(connection.execute_command("FEEDACK", "race", "payer", key), "OK", f"FEEDACK of {key}")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    has_events = wait_until(lambda: len(read_events(cluster, "eu-1", "race", "auditor")) == len(WINNER_KEYS), 20)
    require_equal(has_events, True, "an event for each winner")
    keys = [event[0] for event in sorted(read_events(cluster, "eu-1", "race", "auditor"), key=lambda event: event[2])]
    return Verdict(keys == WINNER_KEYS, f"the order of the winners is {keys}, expected {WINNER_KEYS}")


run_checks(check_positions)

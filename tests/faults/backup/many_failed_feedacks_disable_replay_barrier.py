"""A replayed `FEEDACK` keeps its position, although many of another race have failed on its connection.

Steps: restore a backup, and replay the win of ada, but not yet that of bob, who had position 1. One pipeline has the `FEEDACK`s of
4,100 finishers of another race, whose first lap is not replayed yet, and then those of bob and ada. The last one arrives 0.5 s
late. Replay the win of bob, and retry the last two. Run `accept-loss`.
CONTROL=1: the other race has 100 finishers.
Promises: G5, Q18, and step 5 of docs/backup.md#restore.
Expected: the group `auditor` gets position 1 for bob, and 2 for ada.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster
from resp import Error

SCHEMA = """
[keyspaces]
wins = { type = "tally", triggers.race = { at_least = 1, first = 2, groups = ["payer", "auditor"] } }
laps = { type = "tally", triggers.marathon = { at_least = 1, first = 5000, groups = ["payer"] } }
"""
WINNER_KEYS = ["wins:bob", "wins:ada"]
FEEDACK = ("FEEDACK", "race", "payer")
FINISHER_COUNT = 100 if IS_CONTROL else 4100


def check_positions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", "match-1")
    connection = cluster.open_session("eu-1")
    lap_keys = [f"laps:{index}" for index in range(FINISHER_COUNT)]
    connection.execute_pipeline([("TALLY", key, "lap-1") for key in lap_keys[1:]])
    commands = [("FEEDACK", "marathon", "payer", key) for key in lap_keys]
    replies = connection.execute_pipeline([*commands, (*FEEDACK, "wins:bob")])
    require_equal(all(isinstance(reply, Error) for reply in replies), True, "an error for each FEEDACK")
    time.sleep(0.5)
    late_reply = connection.execute_command(*FEEDACK, "wins:ada")
    retry_update(cluster, "eu-1", "TALLY", "wins:bob", "match-1")
    require_equal(connection.execute_command(*FEEDACK, *WINNER_KEYS), "OK", "the retry")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_equal(wait_until(lambda: len(read_events(cluster, "eu-1", "race", "auditor")) == 2, 20), True, "two events")
    keys = [event[0] for event in sorted(read_events(cluster, "eu-1", "race", "auditor"), key=lambda event: event[2])]
    summary = f"the late FEEDACK got {late_reply}, and the order of the winners is {keys}, expected {WINNER_KEYS}"
    return Verdict(keys == WINNER_KEYS, summary)


run_checks(check_positions)

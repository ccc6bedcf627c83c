"""A replayed `FEEDACK` that is refused keeps its position, although later ones were sent with it.

Steps: restore a backup, and replay the win of ada, but not yet that of bob, who had position 1. Send the `FEEDACK`s of bob and ada: as
one command, and in the second check as a pipeline of two requests. Replay the win of bob, and retry the `FEEDACK`s. Run `accept-loss`.
CONTROL=1 replays both wins first.
Promises: G5, Q18, and step 5 of docs/backup.md#restore.
Expected: the group `auditor` gets position 1 for bob, and 2 for ada.

Tags: wrong
"""

from functools import partial

from fault_steps import IS_CONTROL, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster
from resp import Error

SCHEMA = (
    'keyspaces.wins = { type = "tally", triggers.race = { at_least = 1, first = 2, groups = ["payer", "auditor"] } }'
)
WINNER_KEYS = ["wins:bob", "wins:ada"]
FEEDACK = ("FEEDACK", "race", "payer")
# The second `FEEDACK` waits for the query, and so is in another request.
PIPELINE = [(*FEEDACK, "wins:bob"), ("ATLEAST", "wins:ada", 1), (*FEEDACK, "wins:ada")]


def check_positions(cluster: Cluster, commands: list[tuple[str, ...]]) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    for key in WINNER_KEYS if IS_CONTROL else ["wins:ada"]:
        retry_update(cluster, "eu-1", "TALLY", key, "match-1")
    connection = cluster.open_session("eu-1")
    replies = connection.execute_pipeline(commands)
    require_equal(isinstance(replies[0], Error), not IS_CONTROL, "an error for the first FEEDACK")
    retry_update(cluster, "eu-1", "TALLY", "wins:bob", "match-1")
    require_equal(connection.execute_command(*FEEDACK, *WINNER_KEYS), "OK", "the retry")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_equal(wait_until(lambda: len(read_events(cluster, "eu-1", "race", "auditor")) == 2, 20), True, "two events")
    keys = [event[0] for event in sorted(read_events(cluster, "eu-1", "race", "auditor"), key=lambda event: event[2])]
    return Verdict(keys == WINNER_KEYS, f"after {replies}, the order of the winners is {keys}, expected {WINNER_KEYS}")


run_checks(partial(check_positions, commands=[(*FEEDACK, *WINNER_KEYS)]), partial(check_positions, commands=PIPELINE))

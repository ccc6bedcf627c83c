"""One replayed `FEEDACK` gives its keys their positions in the order of its arguments, also if some are cold.

Steps: restore a backup, and replay the wins of ada and bob. Bob's key becomes cold. Send one `FEEDACK` with bob, who had
position 1, and ada. Run `accept-loss`. CONTROL=1 has no cold keys.
Promises: G5, Q18, and step 5 of docs/backup.md#restore.
Expected: the group `auditor` gets position 1 for bob, and 2 for ada.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events, retry_update
from harness import Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster

SCHEMA = (
    'keyspaces.wins = { type = "tally", triggers.race = { at_least = 1, first = 2, groups = ["payer", "auditor"] } }'
)
OPTIONS = () if IS_CONTROL else ("--set", "settings.eviction_threshold_bytes=1")
WINNER_KEYS = ["wins:bob", "wins:ada"]


def check_positions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    start_restored_cluster(cluster, "daily.backup", "--regions", "eu", *OPTIONS)
    cluster.write_updates("eu-1", *(update for key in ("wins:bob", "wins:cy") for update in build_tallies(key, 1000)))
    is_prepared = wait_until(lambda: IS_CONTROL or cluster.get_status("eu-1")["cold_file_count"] > 0, 60)
    require_equal(is_prepared, True, "a cold file at eu-1")
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", "match-1")
    cluster.write_updates("eu-1", ("FEEDACK", "race", "payer", *WINNER_KEYS))
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_equal(wait_until(lambda: len(read_events(cluster, "eu-1", "race", "auditor")) == 2, 20), True, "two events")
    keys = [event[0] for event in sorted(read_events(cluster, "eu-1", "race", "auditor"), key=lambda event: event[2])]
    return Verdict(keys == WINNER_KEYS, f"the order of the winners is {keys}, expected {WINNER_KEYS}")


run_checks(check_positions)

"""A race keeps its positions in a restore by the manual, also if an import has acknowledged its first winner.

Steps: after a backup, import ada's win with `--acknowledge-events`, which gives her position 1. Bob wins position 2, and the payer
acknowledges it. Restore, repeat the import and the win, send the `FEEDACK` of ada and then of bob, and run `accept-loss`.
CONTROL=1 sends ada's win with `TALLY` in both clusters.
Promises: G5, Q18, and docs/backup.md#restore ("include that position's key too").
Expected: the group `auditor` gets bob's event with position 2, as in the lost cluster.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster

SCHEMA = (
    'keyspaces.wins = { type = "tally", triggers.race = { at_least = 1, first = 3, groups = ["payer", "auditor"] } }'
)


def send_updates(cluster: Cluster) -> None:
    if IS_CONTROL:
        retry_update(cluster, "eu-1", "TALLY", "wins:ada", "match-1")
    else:
        path = cluster.write_file("wins.csv", "key,value\nwins:ada,1\n")
        cluster.run_latchdb("import", path, "--event-id", "baseline", "--acknowledge-events", at="eu-1")
    retry_update(cluster, "eu-1", "TALLY", "wins:bob", "match-2")
    for key in ("wins:ada", "wins:bob"):
        retry_update(cluster, "eu-1", "FEEDACK", "race", "payer", key)


def read_position(cluster: Cluster) -> int:
    def list_positions() -> list[int]:
        return [event[2] for event in read_events(cluster, "eu-1", "race", "auditor", 1000) if event[0] == "wins:bob"]

    require_equal(wait_until(list_positions, 20), True, "bob's event")
    return list_positions()[0]


def check_position(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    send_updates(cluster)
    require_equal(read_position(cluster), 2, "bob's position before the restore")
    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    send_updates(cluster)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    position = read_position(cluster)
    return Verdict(position == 2, f"bob has position {position} after the restore, expected 2")


run_checks(check_position)

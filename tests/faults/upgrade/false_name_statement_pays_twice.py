"""In a cluster that release 0.4.0 has initialized, a prize keeps its event ID also if `--original-keyspace-names` is false.

Steps: upgrade such a cluster, and take a backup. Create `wins`, fire its prize, and move it to `wins_v2`. Restore the backup. Contrary to
docs/backup.md#restore, apply the file of `wins_v2` with that option. With CONTROL=1, the lost cluster also creates `wins_v2` directly.
The restored cluster gets the same input in both cases, so this is a limit.
Promises: O31 and O11.
Expected: the event has its earlier ID.

Tags: wrong
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from known_defaults_support import start_restored_cluster
from moved_event_ids import CURRENT_SCHEMA, EARLIER_SCHEMA, move_wins, read_event_id, start_upgraded_cluster


def check_event_id(cluster: Cluster) -> Verdict:
    start_upgraded_cluster(cluster)
    cluster.write_file("earlier.toml", EARLIER_SCHEMA)
    cluster.write_file("current.toml", CURRENT_SCHEMA)
    cluster.run_latchdb("backup", "cluster.backup", at="eu-1")
    cluster.run_latchdb("schema", "apply", "current.toml" if IS_CONTROL else "earlier.toml", at="eu-1")
    if not IS_CONTROL:
        move_wins(cluster)
    cluster.write_updates("eu-1", ("TALLY", "wins_v2:ada", "match-1"))
    paid_id = read_event_id(cluster)

    start_restored_cluster(cluster, "cluster.backup", "--regions", "eu")
    cluster.run_latchdb("schema", "apply", "current.toml", "--original-keyspace-names", at="eu-1")
    cluster.write_updates("eu-1", ("TALLY", "wins_v2:ada", "match-1"))
    event_id = read_event_id(cluster)
    return Verdict(event_id == paid_id, f"the event ID is {event_id}, expected {paid_id}")


run_checks(check_event_id)

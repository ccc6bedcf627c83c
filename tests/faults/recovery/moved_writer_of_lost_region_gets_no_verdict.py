"""The replay after a lost region gives a verdict on the increments of a writer that a restore has moved to that region.

Steps: a writer of the region ap counts one increment. Back up, and restore to the regions eu and us, which gives the writer to
eu. Behind a partition, eu acknowledges a second increment of it. Destroy eu, declare that, and replay both increments at us-1.
CONTROL=1 issues the writer in eu, so that the restore does not move it.
Promises: G28; docs/runbook.md#replay-and-accept-a-loss ("An increment of a destroyed region gets `DUPLICATE` if it has counted, and
`EXPIRED` with the reason `not_counted` if it has not").
Expected: `DUPLICATE`, and `EXPIRED` with the reason `not_counted`.

Tags: double
"""

from fault_steps import IS_CONTROL, create_writer, declare_destroyed, partition_network, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster
from members_support import count_uncounted_replies, wait_for_loss_alarms
from resp import Error

SCHEMA = 'keyspaces.wins = { type = "counter", progress_cap = 1000 }'


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,ap", schema=SCHEMA)
    issuer_name = "eu-1" if IS_CONTROL else "ap-1"
    writer_id = create_writer(cluster, issuer_name)
    increments = [("INCRBY", "wins:ada", 1, "DOT", writer_id, sequence) for sequence in (1, 2)]
    retry_update(cluster, issuer_name, *increments[0])
    cluster.run_latchdb("backup", "first.backup", at="eu-1")
    start_restored_cluster(cluster, "first.backup", "--regions", "eu,us")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    partition_network(cluster, US_NAMES, EU_NAMES)
    retry_update(cluster, "eu-1", *increments[1])
    cluster.kill_replicas(*EU_NAMES)
    declare_destroyed(cluster, EU_NAMES, "us-1")
    require_equal(wait_for_loss_alarms(cluster, US_NAMES), True, "logs_lost in us")
    replies = []

    def replay_increments() -> bool:
        replies[:] = [cluster.execute_command("us-1", *increment) for increment in increments]
        return replies[0] == Error("DUPLICATE") and count_uncounted_replies(replies[1:]) == 1

    has_verdicts = wait_until(replay_increments, 8)
    return Verdict(has_verdicts, f"the replay gets {list(map(str, replies))}, expected DUPLICATE and not_counted")


run_checks(check_replay)

"""The runbook's replay after a lost region recovers the increments of a lost writer, also in a cluster that was once restored.

Steps: restore an empty cluster from its backup, and run `accept-loss`. Behind a partition, us issues a writer, and acknowledges 5
increments. Destroy us, and declare that. Follow the runbook: send the increments to eu-1 again, and then those that got
`not_counted` with a new writer. CONTROL=1 omits the restore.
Promises: G28; docs/runbook.md#replay-and-accept-a-loss ("`EXPIRED` with the reason `not_counted` if it has not").
Expected: all 5 get `not_counted`, so the total is 5.

Tags: double
"""

from fault_steps import IS_CONTROL, create_writer, declare_destroyed, partition_network, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster
from members_support import count_uncounted_replies, wait_for_loss_alarms
from resp import Command

SCHEMA = 'keyspaces.wins = { type = "counter", progress_cap = 1000 }'
INCREMENT_COUNT = 5


def build_increments(writer_id: str, count: int) -> list[Command]:
    return [("INCRBY", "wins:ada", 1, "DOT", writer_id, sequence) for sequence in range(1, count + 1)]


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    if not IS_CONTROL:
        cluster.run_latchdb("backup", "empty.backup", at="eu-1")
        start_restored_cluster(cluster, "empty.backup", "--regions", "eu,us")
        cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    partition_network(cluster, US_NAMES, EU_NAMES)
    increments = build_increments(create_writer(cluster, "us-2"), INCREMENT_COUNT)
    for increment in increments:
        retry_update(cluster, "us-2", *increment)
    cluster.kill_replicas(*US_NAMES)
    declare_destroyed(cluster, US_NAMES, "eu-1")
    require_equal(wait_for_loss_alarms(cluster, EU_NAMES), True, "logs_lost in eu")
    replies = []

    def replay_increments() -> bool:
        replies[:] = cluster.open_session("eu-1").execute_pipeline(increments)
        return count_uncounted_replies(replies) == INCREMENT_COUNT

    wait_until(replay_increments, 5)
    for increment in build_increments(create_writer(cluster, "eu-1"), count_uncounted_replies(replies)):
        retry_update(cluster, "eu-1", *increment)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    total = cluster.execute_command("eu-1", "PROGRESS", "wins:ada")
    return Verdict(
        total == INCREMENT_COUNT, f"the replay gets {replies[0]}; the total is {total!r}, expected {INCREMENT_COUNT}"
    )


run_checks(check_replay)

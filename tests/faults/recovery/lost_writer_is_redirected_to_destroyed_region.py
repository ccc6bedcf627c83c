"""After a region is destroyed, another one tells which of its increments have counted, so that a replay counts each once.

Steps: a writer of us sends 10 increments that reach eu, and 10 behind a partition, the last 5 of them with a writer that
eu has never seen. Destroy us, and declare that. Send all 20 to eu-1 again, and then those that got `not_counted` with a
new writer, as the runbook says.
Promise: G28; docs/runbook.md#replay-and-accept-a-loss.
Expected: the first 10 get `DUPLICATE`, the others `EXPIRED` with `not_counted`, and the total is 20.

Tags: double, no_control
"""

from fault_steps import create_writer, heal_without_bytes_in_flight, partition_network, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from members_support import count_uncounted_replies, require_member_change, wait_for_loss_alarms
from resp import Error

SCHEMA = 'keyspaces.wins = { type = "counter", progress_cap = 1000 }'
QUERY = ("PROGRESS", "wins:ada")
EXPECTED_REPLIES = [Error("DUPLICATE")] * 10 + [Error("EXPIRED")] * 10


def build_increments(writer_id: str, count: int) -> list[tuple[object, ...]]:
    return [("INCRBY", "wins:ada", 1, "DOT", writer_id, sequence) for sequence in range(1, count + 1)]


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 20, schema=SCHEMA)
    increments = build_increments(create_writer(cluster, "us-2"), 15)
    for increment in increments[:10]:
        retry_update(cluster, "us-2", *increment)
    cluster.require_replies(EU_NAMES, QUERY, 10)
    partition_network(cluster, US_NAMES, EU_NAMES)
    for increment in increments[10:]:
        retry_update(cluster, "us-2", *increment)
    for increment in build_increments(create_writer(cluster, "us-2"), 5):
        retry_update(cluster, "us-2", *increment)
        increments.append(increment)
    cluster.kill_replicas(*US_NAMES)
    heal_without_bytes_in_flight(cluster)
    require_member_change(cluster, "eu-1", "declare-destroyed", *US_NAMES, "--yes")
    require_equal(wait_for_loss_alarms(cluster, EU_NAMES), True, "logs_lost in eu")
    replies = []

    def replay_increments() -> bool:
        replies[:] = cluster.open_session("eu-1").execute_pipeline(increments)
        return replies == EXPECTED_REPLIES

    is_expected = wait_until(replay_increments, 8)
    for increment in build_increments(create_writer(cluster, "eu-1"), count_uncounted_replies(replies)):
        retry_update(cluster, "eu-1", *increment)
    is_complete, summary = cluster.check_replies(EU_NAMES, QUERY, 20)
    return Verdict(is_expected and is_complete, f"the replay gets {replies[0]!r} to {replies[-1]!r}; {summary}")


run_checks(check_replay)

"""K9: after a loss, a closed key accepts the replayed result until `accept-loss`.

Steps: partition the regions. Region us acknowledges the score 900, and region eu acknowledges `SEAL`. Then lose the
score, in the first check with the whole region us, and in the second with the disks of us-1 and us-2 while us-3 is
down. Follow docs/runbook.md: replay the score before and after the repair, and then give up the lost updates.
Control: the `SEAL` is sent after the replay.
Promise: G5, B8; the restore procedure (O16) keeps it in the same situation.
Expected: a replay is acknowledged, and the final value is 900.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, heal_without_bytes_in_flight, list_alarms, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Reply

LOST_UPDATE = ("MAX", "best:ada", 900)


def write_on_both_sides(cluster: Cluster) -> None:
    cluster.write_updates("eu-1", ("MAX", "best:ada", 10))
    time.sleep(1)
    cluster.run_action("partition", "eu", "us")
    retry_update(cluster, "us-1", *LOST_UPDATE)
    if not IS_CONTROL:
        retry_update(cluster, "eu-1", "SEAL", "best:ada")


def check_final_value(cluster: Cluster, loss: str, replies: list[Reply]) -> Verdict:
    retry_update(cluster, "eu-1", "SEAL", "best:ada")
    wait_until(lambda: cluster.accept_loss("eu-1") or cluster.execute_command("eu-1", "FINAL", "best:ada"), 30)
    value = cluster.execute_command("eu-1", "FINAL", "best:ada")
    return Verdict(value == 900, f"after {loss}, the replays get {replies}, and FINAL is {value!r}, expected 900")


def check_lost_region(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    write_on_both_sides(cluster)
    cluster.kill_replicas(*US_NAMES)
    cluster.delete_data(*US_NAMES)
    replies = [cluster.execute_command("eu-1", *LOST_UPDATE)]
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    time.sleep(5)
    replies.append(cluster.execute_command("eu-1", *LOST_UPDATE))
    return check_final_value(cluster, "a lost region", replies)


def check_lost_logs(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    cluster.run_action("stop", "us-3")
    write_on_both_sides(cluster)
    cluster.kill_replicas("us-1", "us-2")
    cluster.delete_data("us-1", "us-2")
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*US_NAMES)
    cluster.require_readiness(*US_NAMES)
    require_equal(wait_until(lambda: list_alarms(cluster, EU_NAMES), 30), True, "an alarm in region eu")
    time.sleep(3)
    replies = [cluster.execute_command(name, *LOST_UPDATE) for name in ("eu-1", "us-1")]
    return check_final_value(cluster, "two lost logs", replies)


run_checks(check_lost_region, check_lost_logs)

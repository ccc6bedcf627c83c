"""A replica that has missed a `replica remove` raises no `logs_lost` for one later disk loss.

Steps: of seven replicas, cut eu-4 off. Stop eu-1, which is in its failure group, and run `replica remove eu-1`, which
succeeds. Later, eu-2 dies with its disk. Heal the partition, and start eu-2 with an empty disk.
Control: eu-1 is removed before the partition.
Promise: G9, G17, O3.
Expected: no alarm, and `schema seal` succeeds.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, list_alarms, partition_network, retry_update
from harness import Cluster, Verdict, run_checks, wait_until

NAMES = tuple(f"eu-{number}" for number in range(1, 8))
REMAINING_NAMES = NAMES[1:]


def remove_first_replica(cluster: Cluster) -> None:
    cluster.run_action("stop", "eu-1")
    time.sleep(3)
    cluster.run_latchdb("replica", "remove", "eu-1", "--timeout-seconds", 30, at="eu-3")


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=7)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    time.sleep(3)
    if IS_CONTROL:
        remove_first_replica(cluster)
    partition_network(cluster, ["eu-4"], [name for name in NAMES if name != "eu-4"])
    time.sleep(3)
    if not IS_CONTROL:
        remove_first_replica(cluster)
    time.sleep(3)
    cluster.kill_replicas("eu-2")
    cluster.delete_data("eu-2")
    cluster.run_action("heal")
    time.sleep(5)
    cluster.start_replicas("eu-2")
    cluster.require_readiness(*REMAINING_NAMES)
    wait_until(lambda: list_alarms(cluster, REMAINING_NAMES), 10)
    time.sleep(2)
    alarms = list_alarms(cluster, REMAINING_NAMES)
    is_sealed, output = cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", 10, at="eu-3")
    return Verdict(is_sealed and not alarms, f"one disk was lost; alarms {alarms}; schema seal: {output}")


run_checks(check_alarm)

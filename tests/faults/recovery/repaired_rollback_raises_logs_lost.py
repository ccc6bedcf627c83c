"""An old disk and a later empty one raise no `logs_lost` if `check-restart` has passed between them.

Steps: of six replicas, copy the data directory of eu-1, and restart it. Cut the links from eu-3 to eu-1 and eu-2. Start
eu-1 from the copy, and wait until `check-restart` passes at eu-4. Then start eu-2 with an empty disk, and heal.
Control: eu-1 gets an empty disk instead of the copy.
Promise: G9, G17, G21.
Expected: no alarm, and `schema seal` succeeds.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, SIX_NAMES, list_alarms, partition_network, retry_update, roll_back_data, save_data
from harness import Cluster, Verdict, run_checks, wait_until


def wait_for_repair(cluster: Cluster) -> None:
    cluster.require_readiness(*SIX_NAMES)
    time.sleep(5)
    cluster.run_latchdb("replica", "check-restart", at="eu-4")


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    cluster.kill_replicas("eu-1")
    save_data(cluster, "eu-1")
    cluster.start_replicas("eu-1")
    wait_for_repair(cluster)
    partition_network(cluster, ["eu-3"], ["eu-1", "eu-2"])
    time.sleep(4)
    cluster.kill_replicas("eu-1")
    if IS_CONTROL:
        cluster.delete_data("eu-1")
    else:
        roll_back_data(cluster, "eu-1")
    cluster.start_replicas("eu-1")
    wait_for_repair(cluster)
    cluster.kill_replicas("eu-2")
    cluster.delete_data("eu-2")
    cluster.start_replicas("eu-2")
    wait_for_repair(cluster)
    cluster.run_action("heal")
    wait_until(lambda: list_alarms(cluster, SIX_NAMES), 10)
    alarms = list_alarms(cluster, SIX_NAMES)
    is_sealed, output = cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", 10, at="eu-4")
    return Verdict(is_sealed and not alarms, f"one disk was lost at a time; alarms {alarms}; schema seal: {output}")


run_checks(check_alarm)

"""A frozen replica that was removed with `replica remove` raises no `logs_lost` when it resumes.

Steps: of six replicas, kill and remove eu-5. Later pause eu-1, remove it, and resume it. No disk is lost.
Control: eu-1 is killed instead of resumed.
Promise: G17, "`remove` loses nothing", and "a replica crashes, pauses or is cut off: no operator is needed".
Expected: no alarm, and `schema seal` succeeds.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, MAJORITY_NAMES, list_alarms, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import get_cluster_directory


def remove_replica(cluster: Cluster, name: str) -> None:
    arguments = ("replica", "remove", name, "--cluster-directory", get_cluster_directory(cluster))
    require_equal(wait_until(lambda: cluster.try_latchdb(*arguments, at="eu-3")[0], 40), True, f"removal of {name}")


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    cluster.kill_replicas("eu-5")
    remove_replica(cluster, "eu-5")
    time.sleep(3)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    cluster.run_action("pause", "eu-1")
    time.sleep(3)
    remove_replica(cluster, "eu-1")
    cluster.run_action("kill" if IS_CONTROL else "resume", "eu-1")
    wait_until(lambda: list_alarms(cluster, MAJORITY_NAMES), 8)
    time.sleep(2)
    alarms = list_alarms(cluster, MAJORITY_NAMES)
    is_sealed, output = cluster.try_latchdb("schema", "seal", "wins", "--yes", at="eu-2")
    return Verdict(is_sealed and not alarms, f"no disk was lost; alarms {alarms}; schema seal: {output}")


run_checks(check_alarm)

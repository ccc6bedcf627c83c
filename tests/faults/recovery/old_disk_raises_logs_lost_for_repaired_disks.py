"""One old disk raises no `logs_lost` for disk replacements that were repaired in turn.

Steps: copy the data directory of eu-3. Replace the disks of eu-1, eu-2 and eu-1, each after `check-restart` has passed
at every replica. Then start eu-3 from the copy.
Control: eu-3 restarts with its current data directory.
Promise: G9, G17, G21.
Expected: no alarm, and `schema seal` succeeds.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, list_alarms, retry_update, roll_back_data, save_data
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until


def wait_for_repair(cluster: Cluster) -> None:
    cluster.require_readiness(*EU_NAMES)
    time.sleep(2)
    for name in EU_NAMES:
        cluster.run_latchdb("replica", "check-restart", at=name)


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    wait_for_repair(cluster)
    cluster.kill_replicas("eu-3")
    save_data(cluster, "eu-3")
    cluster.start_replicas("eu-3")
    for name in ("eu-1", "eu-2", "eu-1"):
        wait_for_repair(cluster)
        cluster.kill_replicas(name)
        cluster.delete_data(name)
        cluster.start_replicas(name)
    wait_for_repair(cluster)
    require_equal(list_alarms(cluster, EU_NAMES), [], "alarms after the replacements")
    cluster.kill_replicas("eu-3")
    if not IS_CONTROL:
        roll_back_data(cluster, "eu-3")
    cluster.start_replicas("eu-3")
    cluster.require_readiness("eu-3")
    wait_until(lambda: list_alarms(cluster, EU_NAMES), 8)
    time.sleep(2)
    alarms = list_alarms(cluster, EU_NAMES)
    is_sealed, output = cluster.try_latchdb("schema", "seal", "wins", "--yes", at="eu-2")
    return Verdict(is_sealed and not alarms, f"one disk was lost at a time; alarms {alarms}; schema seal: {output}")


run_checks(check_alarm)

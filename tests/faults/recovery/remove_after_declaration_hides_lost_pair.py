"""`replica remove` of a replica that was declared destroyed does not hide the loss of a second disk.

Steps: of six replicas, partition eu-1 and eu-5, which acknowledge 99. Both lose their disks. Declare eu-1 destroyed. Start
eu-5 with an empty disk, and at once run `replica remove eu-1`. Seal the keyspace. CONTROL=1 omits `replica remove`.
Promises: G17, G5; `replica remove` "is refused if that may be the second of two lost" disks.
Expected: `logs_lost` is raised, and the key is not final without 99.

Tags: double
"""

import time

from fault_steps import (
    IS_CONTROL,
    MAJORITY_NAMES,
    PAIR_NAMES,
    declare_destroyed,
    heal_without_bytes_in_flight,
    isolate_pair,
    list_alarms,
    retry_update,
)
from harness import Cluster, Verdict, run_checks

SCHEMA = '[keyspaces]\nopen = { type = "max" }\n'


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6, schema=SCHEMA)
    retry_update(cluster, "eu-2", "MAX", "open:ada", 10)
    time.sleep(1)
    isolate_pair(cluster)
    retry_update(cluster, "eu-1", "MAX", "open:ada", 99)
    cluster.kill_replicas(*PAIR_NAMES)
    cluster.delete_data(*PAIR_NAMES)
    heal_without_bytes_in_flight(cluster)
    declare_destroyed(cluster, ["eu-1"], at="eu-2")
    cluster.start_replicas("eu-5")
    if not IS_CONTROL:
        cluster.try_latchdb("replica", "remove", "eu-1", "--timeout-seconds", 15, at="eu-2")
    cluster.require_readiness("eu-5")
    time.sleep(5)
    cluster.try_latchdb("schema", "seal", "open", "--yes", "--timeout-seconds", 10, at="eu-2")
    value = cluster.execute_command("eu-2", "FINAL", "open:ada")
    alarms = [alarm[:60] for alarm in list_alarms(cluster, MAJORITY_NAMES)]
    return Verdict(value != 10, f"99 was acknowledged, and FINAL replies {value!r}; alarms {alarms}")


run_checks(check_alarm)

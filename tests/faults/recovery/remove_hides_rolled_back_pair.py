"""`replica remove` does not discard one disk of a pair silently if the other was rolled back to an earlier process.

Steps: of six replicas, copy the data directory of eu-1, and restart it. Partition eu-1 and eu-5, which acknowledge 99,
and kill them. Start eu-1 from the copy. Run `replica remove eu-5`, and `declare-destroyed` if that is refused. Seal the
keyspace. CONTROL=1 starts eu-1 with an empty disk instead.
Promises: G17, G5; `replica remove` "is refused if that may be the second of two lost" disks.
Expected: `logs_lost` is raised, and the key is not final without 99.

Tags: double
"""

import time

from fault_steps import (
    IS_CONTROL,
    MAJORITY_NAMES,
    PAIR_NAMES,
    SIX_NAMES,
    declare_destroyed,
    heal_without_bytes_in_flight,
    isolate_pair,
    list_alarms,
    retry_update,
    roll_back_data,
    save_data,
)
from harness import Cluster, Verdict, run_checks

SCHEMA = '[keyspaces]\nopen = { type = "max" }\n'


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6, schema=SCHEMA)
    retry_update(cluster, "eu-2", "MAX", "open:ada", 10)
    cluster.kill_replicas("eu-1")
    save_data(cluster, "eu-1")
    cluster.start_replicas("eu-1")
    cluster.require_readiness(*SIX_NAMES)
    time.sleep(5)
    isolate_pair(cluster)
    retry_update(cluster, "eu-1", "MAX", "open:ada", 99)
    cluster.kill_replicas(*PAIR_NAMES)
    heal_without_bytes_in_flight(cluster)
    if IS_CONTROL:
        cluster.delete_data("eu-1")
    else:
        roll_back_data(cluster, "eu-1")
    cluster.start_replicas("eu-1")
    cluster.require_readiness("eu-1")
    time.sleep(5)
    if not cluster.try_latchdb("replica", "remove", "eu-5", "--timeout-seconds", 10, at="eu-2")[0]:
        declare_destroyed(cluster, ["eu-5"], at="eu-2")
    time.sleep(5)
    cluster.try_latchdb("schema", "seal", "open", "--yes", "--timeout-seconds", 10, at="eu-2")
    value = cluster.execute_command("eu-2", "FINAL", "open:ada")
    alarms = [alarm[:60] for alarm in list_alarms(cluster, MAJORITY_NAMES)]
    return Verdict(value != 10, f"99 was acknowledged, and FINAL replies {value!r}; alarms {alarms}")


run_checks(check_alarm)

"""A restart of the survivors before the second replica of a pair is cut off does not hide the rollback of the first.

Steps: of six replicas, copy the data directory of eu-1, and restart it. Cut eu-1 off, and restart four others
gracefully. Then put eu-5 on the side of eu-1. They acknowledge 99, and are killed. Start eu-1 from the copy and eu-5
empty, and seal the keyspace. CONTROL=1 leaves the other four running.
Promises: G17, G5. Only snapshots of the last processes are documented as undetectable.
Expected: `logs_lost` is raised, and the key is not final without 99.

Tags: double
"""

import time

from fault_steps import (
    IS_CONTROL,
    MAJORITY_NAMES,
    PAIR_NAMES,
    SIX_NAMES,
    heal_without_bytes_in_flight,
    isolate_pair,
    list_alarms,
    partition_network,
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
    partition_network(cluster, ["eu-1"], SIX_NAMES[1:])
    time.sleep(4)
    if not IS_CONTROL:
        for name in MAJORITY_NAMES:
            cluster.run_action("restart", name)
    isolate_pair(cluster)
    retry_update(cluster, "eu-1", "MAX", "open:ada", 99)
    cluster.kill_replicas(*PAIR_NAMES)
    heal_without_bytes_in_flight(cluster)
    roll_back_data(cluster, "eu-1")
    cluster.delete_data("eu-5")
    cluster.start_replicas(*PAIR_NAMES)
    cluster.require_readiness(*PAIR_NAMES)
    time.sleep(5)
    cluster.try_latchdb("schema", "seal", "open", "--yes", "--timeout-seconds", 10, at="eu-2")
    value = cluster.execute_command("eu-2", "FINAL", "open:ada")
    alarms = [alarm[:60] for alarm in list_alarms(cluster, MAJORITY_NAMES)]
    return Verdict(value != 10, f"99 was acknowledged, and FINAL replies {value!r}; alarms {alarms}")


run_checks(check_alarm)

"""A restart of the survivors does not hide that one disk of a pair is empty, and the other is from an earlier process.

Steps: of six replicas, copy the data directory of eu-1, and restart it. Partition eu-1 and eu-5, which acknowledge 99, and
kill them. Restart the other four gracefully, one at a time. Start eu-1 from the copy and eu-5 empty, and seal the keyspace.
CONTROL=1 leaves the other four running.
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
    if not IS_CONTROL:
        for name in MAJORITY_NAMES:
            cluster.run_action("restart", name)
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

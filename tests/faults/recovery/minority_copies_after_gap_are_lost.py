"""An increment that a minority replica has applied and logged as a copy survives the loss of both disks that committed it.

Steps: in a region of six, write at eu-4 and eu-5 for 5 s, and partition eu-4..6 from the rest. Increment at both, until
eu-6 has answered and logged that. Kill every replica, delete the data of eu-4 and eu-5, heal, and start all.
With CONTROL=1, eu-1..3 keep running, and so keep their caches. With NO_GAP=1, checkpoints are 0.5 s apart.
Expected: the counter is 111 at every replica.
Likely cause: no disk has the batches between the checkpoint of eu-6 and its first copy, so the `Close` discards the copies.

Tags: double
"""

import os
import time

from fault_steps import (
    IS_CONTROL,
    SIX_NAMES,
    create_writer,
    heal_without_bytes_in_flight,
    list_alarms,
    list_disk_holders,
    partition_network,
    retry_update,
)
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = 'keyspaces.hits = { type = "counter", progress_cap = 1000 }\nkeyspaces.badges = { type = "set" }\n'
MAJORITY_NAMES, MINORITY_NAMES, LOST_NAMES = SIX_NAMES[:3], SIX_NAMES[3:], SIX_NAMES[3:5]
QUERY = ("PROGRESS", "hits:ada")


def check_counter(cluster: Cluster) -> Verdict:
    options = ("--set", "settings.checkpoint_interval_ms=500") if os.environ.get("NO_GAP") else ()
    cluster.start_regions("eu", *options, schema=SCHEMA, replica_count=6)
    for index in range(50):
        for name in LOST_NAMES:
            retry_update(cluster, name, "SADD", "badges:ada", f"{name}-{index}")
        time.sleep(0.1)
    partition_network(cluster, MAJORITY_NAMES, MINORITY_NAMES)
    for name, amount in (("eu-4", 10), ("eu-5", 100), ("eu-1", 1)):
        retry_update(cluster, name, "INCRBY", "hits:ada", amount, "DOT", create_writer(cluster, name), 1)
        retry_update(cluster, name, "SADD", "badges:ada", f"marker-{name}")
    cluster.require_replies(MINORITY_NAMES, QUERY, 110)

    def has_copies() -> bool:
        return all(list_disk_holders(cluster, ["eu-6"], f"marker-{name}".encode()) for name in LOST_NAMES)

    require_equal(wait_until(has_copies, 10), True, "both markers in the log of eu-6")
    time.sleep(1)
    # The proxy restarts only while a supervised replica runs, so eu-1 is killed after the heal.
    cluster.kill_replicas(*(MINORITY_NAMES if IS_CONTROL else SIX_NAMES[1:]))
    cluster.delete_data(*LOST_NAMES)
    heal_without_bytes_in_flight(cluster)
    if not IS_CONTROL:
        cluster.kill_replicas("eu-1")
    cluster.start_replicas(*(MINORITY_NAMES if IS_CONTROL else SIX_NAMES))
    verdict = cluster.check_replies(SIX_NAMES, QUERY, 111)
    return Verdict(verdict.holds, f"{verdict.summary}; alarms {list_alarms(cluster, SIX_NAMES)}")


run_checks(check_counter)

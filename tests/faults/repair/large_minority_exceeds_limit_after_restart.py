"""The write limit of a cut-off minority outlasts the restart of a replica that does not hold the written stream.

Steps: in a region of 15, cut the first six, which are its origins, off. Write at one origin until it refuses updates.
Restart another origin whose log lacks those updates, and write there. With CONTROL=1, it is not restarted.
Promise: G15. A cut-off minority of a region refuses updates after writing 32 MiB, until the partition heals.
Expected: the minority acknowledges about 32 MiB in all.
Cause: a process that starts during the cut estimates the earlier writes from its own log.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, partition_network, restart_after_kill, wait_until_serving
from harness import Cluster, Verdict, run_checks
from minority_load import MEBIBYTE, TOLERATED_MEBIBYTES, write_until_refused


def check_minority_limit(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=15)
    names = list(cluster.replicas)
    origins = names[:6]
    partition_network(cluster, origins, names[6:])
    time.sleep(4)
    first_bytes = write_until_refused(cluster, origins[0])
    name = min(origins, key=lambda name: cluster.get_status(name)["log_bytes"])
    if not IS_CONTROL:
        restart_after_kill(cluster, name)
    wait_until_serving(cluster, [name])
    mebibytes = [round(byte_count / MEBIBYTE) for byte_count in (first_bytes, write_until_refused(cluster, name))]
    summary = f"during one cut, the minority acknowledged {mebibytes} MiB; expected about 32 MiB in all"
    return Verdict(16 < sum(mebibytes) <= TOLERATED_MEBIBYTES, summary)


run_checks(check_minority_limit)

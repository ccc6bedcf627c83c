"""The write limit of a cut-off minority outlasts the restart of one of its replicas.

Steps: in a region of six, cut eu-1 and eu-2 off. Write at eu-1 until it refuses updates. Restart eu-1 during the cut,
and write again. Repeat that once more.
Promise: G15. A cut-off minority of a region refuses updates after writing 32 MiB, until the partition heals.
Expected: the minority acknowledges about 32 MiB in all.
With CONTROL=1, eu-1 is not restarted.

Tags: promise
"""

import os
import time

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from minority_load import MEBIBYTE, TOLERATED_MEBIBYTES, write_until_refused

IS_CONTROL = os.environ.get("CONTROL") == "1"


def check_minority_limit(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    cluster.run_action("partition", "eu-1,eu-2", "eu-3,eu-4,eu-5,eu-6")
    time.sleep(4)
    byte_counts = [write_until_refused(cluster, "eu-1")]
    require_equal(byte_counts[0] > 16 * MEBIBYTE, True, "whether the minority accepts updates")
    for _ in range(2):
        if not IS_CONTROL:
            cluster.kill_replicas("eu-1")
            cluster.start_replicas("eu-1")
        require_equal(wait_until(lambda: cluster.get_status("eu-1").get("is_serving"), 30), True, "is_serving at eu-1")
        byte_counts.append(write_until_refused(cluster, "eu-1"))
    mebibytes = [round(byte_count / MEBIBYTE) for byte_count in byte_counts]
    return Verdict(
        sum(mebibytes) <= TOLERATED_MEBIBYTES,
        f"during one cut, the minority acknowledged {mebibytes} MiB in three rounds; expected about 32 MiB in all",
    )


run_checks(check_minority_limit)

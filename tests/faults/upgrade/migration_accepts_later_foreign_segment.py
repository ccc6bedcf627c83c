"""The migration from storage version 1 refuses a foreign log segment that contradicts none of the replica's own.

Steps: run two clusters of one schema with release 0.1.0, whose path is in LATCHDB_0_1_0. The other one has 99 in a key,
in a log segment that its replicas began after a restart. Put that segment of eu-1 into this cluster's eu-1 under an
unused number, and upgrade. With CONTROL=1, no segment is copied.
Cause: a segment of version 1 names no cluster, and its streams look like those of a cut-off pair.
Promises: G11, O22. Expected: no replica has the other cluster's key.

Tags: wrong
"""

import shutil
import time

from fault_steps import IS_CONTROL, get_data_directory, query_replicas, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from version_1_cluster import list_segments, start_old_cluster, start_old_replicas

QUERY = ("ATLEAST", "best:ada", 99)


def check_foreign_segment(cluster: Cluster) -> Verdict:
    start_old_cluster(cluster, "other")
    cluster.kill_replicas(*EU_NAMES)
    start_old_replicas(cluster)
    retry_update(cluster, "eu-1", "MAX", "best:ada", 99)
    cluster.kill_replicas(*EU_NAMES)
    foreign_segments = [path for path in list_segments(cluster) if b"ada" in path.read_bytes()][-1:]
    require_equal(len(foreign_segments), 1, "the number of segments to copy")
    start_old_cluster(cluster, "own")
    cluster.kill_replicas(*EU_NAMES)
    if not IS_CONTROL:
        name = f"log-{len(list_segments(cluster)) + 1:012}"
        shutil.copy(foreign_segments[0], get_data_directory(cluster, "eu-1") / name)

    cluster.start_replicas(*EU_NAMES)
    wait_until(lambda: cluster.has_exited("eu-1") or cluster.are_ready(*EU_NAMES), 15)
    time.sleep(3)
    replies = query_replicas(cluster, EU_NAMES, *QUERY)
    return Verdict(1 not in replies.values(), f"the foreign key reads {replies}, expected no yes")


run_checks(check_foreign_segment)

"""A member that stops directly after an addition can be removed.

Steps: add eu-4 and eu-5. Stop eu-2 as soon as they are ready, and remove it. CONTROL=1 waits 3 s before the stop.
Promise: `replica remove` refuses only a replica that may have the last copy of an update.
Expected: the removal succeeds within 15 s.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks, wait_until
from membership_changes import add_replicas, get_cluster_directory

ADDED_GROUPS = {"eu-4": "eu-b", "eu-5": "eu-c"}


def check_removal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    add_replicas(cluster, "eu-1", "eu", ADDED_GROUPS)
    cluster.start_replicas(*ADDED_GROUPS)
    cluster.require_readiness(*ADDED_GROUPS)
    if IS_CONTROL:
        time.sleep(3)
    cluster.run_action("stop", "eu-2")
    arguments = ("replica", "remove", "eu-2", "--cluster-directory", get_cluster_directory(cluster))
    is_removed = wait_until(lambda: cluster.try_latchdb(*arguments, at="eu-1")[0], 15)
    return Verdict(is_removed, f"eu-2 is removed: {is_removed}, expected True")


run_checks(check_removal)

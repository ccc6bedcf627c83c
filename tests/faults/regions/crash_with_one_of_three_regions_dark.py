"""With one of three regions dark, rounds seal again after a crash of a surviving spanning member.

Steps: cut eu off, and wait for the failover. Kill and restart us-spanning, with its disk.
CONTROL=1 stops it gracefully instead.
Promise: D2, G8.
Expected: rounds seal in us.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, restart_after_kill
from harness import Cluster, Verdict, require_equal, run_checks
from region_outages import cut_off_regions, list_seal_failures, start_spanning_cluster


def check_crash(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    cut_off_regions(cluster, "eu")
    require_equal(list_seal_failures(cluster, ["us-1", "ap-1"], "rounds:dark"), [], "seals after the cut")
    time.sleep(3)
    if IS_CONTROL:
        cluster.run_action("stop", "us-spanning")
    restart_after_kill(cluster, "us-spanning")
    failures = list_seal_failures(cluster, ["us-1"], "rounds:restarted")
    return Verdict(not failures, f"failures: {failures}")


run_checks(check_crash)

"""A cut between two failure groups of a region causes a bounded number of catalog changes.

Steps: in a region of six, cut eu-1 and eu-4 from eu-2 and eu-5 for 20 s. eu-3 and eu-6 reach all. Send one update every
0.1 s. CONTROL=1 cuts eu-1 and eu-4 from all four others.
Expected: the tie-breaker moves at most twice, which takes four catalog versions.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks

CUT_SECONDS = 20


def check_catalog_growth(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    time.sleep(3)
    before = cluster.get_status("eu-3")
    cluster.run_action("partition", "eu-1,eu-4", "eu-2,eu-3,eu-5,eu-6" if IS_CONTROL else "eu-2,eu-5")
    deadline = time.monotonic() + CUT_SECONDS
    while time.monotonic() < deadline:
        cluster.execute_command("eu-3", "SADD", "badges:ada", time.monotonic())
        time.sleep(0.1)
    after = cluster.get_status("eu-3")
    version_count = after["catalog_version"] - before["catalog_version"]
    summary = f"{version_count} catalog versions in {CUT_SECONDS} s"
    return Verdict(version_count <= 4, f"{summary}, expected at most 4 versions")


run_checks(check_catalog_growth)

"""`latchdb status` warns once spanning members remain in only two regions.

Steps: destroy eu, one of three regions. Declare it destroyed, and accept the loss.
Promise: D6.
Expected: no warning before the declaration, and one that names the remaining regions after it.

Tags: promise
"""

from harness import Cluster, Verdict, run_checks, wait_until
from membership_changes import get_cluster_directory
from region_outages import destroy_regions, list_names, start_spanning_cluster

WARNING = 'remain only in ap and us, so keyspaces with survives = "region" do not survive a region\'s outage'


def check_warning(cluster: Cluster) -> Verdict:
    def read_status() -> str:
        return cluster.run_latchdb("status", "--no-digest", at="us-1")

    start_spanning_cluster(cluster)
    if "WARNING" in (status := read_status()):
        return Verdict(False, f"three regions have spanning members, but the status is: {status}")
    destroy_regions(cluster, "eu")
    directory_option = ("--cluster-directory", get_cluster_directory(cluster))
    for action in (("declare-destroyed", *list_names(cluster, "eu"), *directory_option), ("accept-loss",)):
        cluster.run_latchdb("replica", *action, "--yes", "--timeout-seconds", 20, at="us-1")
    wait_until(lambda: WARNING in read_status(), 5)
    status = read_status()
    return Verdict(WARNING in status, f"warnings: {[line for line in status.splitlines() if 'WARNING' in line]}")


run_checks(check_warning)

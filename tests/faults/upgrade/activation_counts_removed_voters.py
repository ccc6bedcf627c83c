"""A region of three survives a crash just after an upgrade from 0.2.0 has activated wire version 5 by itself.

Steps: under release 0.2.0, replace eu-1 by eu-4. Restart all replicas with the new release. Kill eu-3 between the
activation and the change that takes the vote of eu-1. Read a feed, and write 48 MiB at the other two.
CONTROL=1 leaves the earlier replacement out.
Promises: G7, G19, O21. Expected: two of three failure groups deliver events, and accept updates.

Tags: hang
"""

from automatic_activation import MEMBER_NAMES, check_majority, run_previous_release, wait_for_activation
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks


def check_crash_after_activation(cluster: Cluster) -> Verdict:
    old_version = run_previous_release(cluster)
    cluster.start_replicas(*MEMBER_NAMES, *US_NAMES)
    wait_for_activation(cluster, "eu-2")
    cluster.processes["eu-3"].kill()
    require_equal(cluster.get_status("eu-2")["catalog_version"], old_version + 1, "catalog version at the kill")
    return check_majority(cluster, "eu-3")


run_checks(check_crash_after_activation)

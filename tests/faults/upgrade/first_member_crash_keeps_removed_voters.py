"""A region of three survives the crash of the member that has proposed the automatic activation of wire version 5.

Steps: under release 0.2.0, replace eu-1 by eu-4. Restart all replicas with the new release. Kill the first member once
it has committed its proposal. After the activation, read a feed, and write 48 MiB at the other two.
CONTROL=1 leaves the earlier replacement out.
Promises: G7, G19, O21. Expected: two of three failure groups deliver events, and accept updates.

Tags: hang
"""

from automatic_activation import (
    FIRST_MEMBER_NAME,
    MEMBER_NAMES,
    check_majority,
    run_previous_release,
    wait_for_activation,
)
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until


def check_crash_of_proposer(cluster: Cluster) -> Verdict:
    old_version = run_previous_release(cluster)
    cluster.start_replicas(*MEMBER_NAMES, *US_NAMES)
    cluster.require_readiness(FIRST_MEMBER_NAME)
    is_proposed = wait_until(lambda: cluster.get_status(FIRST_MEMBER_NAME)["closed_key_count"], 20)
    require_equal(is_proposed, True, "proposal of the activation")
    require_equal(cluster.get_status(FIRST_MEMBER_NAME)["catalog_version"], old_version, "catalog version at the kill")
    cluster.kill_replicas(FIRST_MEMBER_NAME)
    wait_for_activation(cluster, "eu-3")
    return check_majority(cluster, FIRST_MEMBER_NAME)


run_checks(check_crash_of_proposer)

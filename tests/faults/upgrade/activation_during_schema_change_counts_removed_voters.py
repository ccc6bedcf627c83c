"""Removed replicas lose their votes also if schema changes compete with the automatic activation of wire version 5.

Steps: under release 0.2.0, replace eu-1 by eu-4. Restart all replicas with the new release. In one check,
`schema apply` is undecided when the activation is due. In the other, it competes with the change that takes the vote
of eu-1. Kill eu-3 just after the activation. Read a feed, and write 48 MiB at the other two.
CONTROL=1 leaves the earlier replacement out.
Promises: G7, G19, O21. Expected: the schema changes, and two of three failure groups deliver events and accept updates.

Tags: hang
"""

from concurrent.futures import ThreadPoolExecutor

from automatic_activation import MEMBER_NAMES, check_majority, run_previous_release, wait_for_activation
from fault_steps import wait_until_serving
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks


def apply_schema(cluster: Cluster, name: str) -> Verdict:
    path = cluster.write_file("daily.toml", '[keyspaces.daily]\ntype = "max"')
    return Verdict(*cluster.try_latchdb("schema", "apply", path, "--timeout-seconds", 60, at=name))


def check_change_before_activation(cluster: Cluster) -> Verdict:
    old_version = run_previous_release(cluster)
    cluster.start_replicas(*MEMBER_NAMES, *US_NAMES)
    # eu-2 now collects the members' reports for one round trip, before it proposes the activation.
    require_equal(wait_until_serving(cluster, ["eu-2"], 120), True, "start of eu-2")
    with ThreadPoolExecutor() as executor:
        change = executor.submit(apply_schema, cluster, "eu-2")
        wait_for_activation(cluster, "eu-2")
        cluster.processes["eu-3"].kill()
        is_preceded = cluster.get_status("eu-2")["catalog_version"] > old_version + 1
        require_equal(is_preceded, True, "a catalog version before the activation")
        verdict = check_majority(cluster, "eu-3")
        return verdict if change.result().holds else change.result()


def check_change_after_activation(cluster: Cluster) -> Verdict:
    old_version = run_previous_release(cluster)
    cluster.start_replicas(*MEMBER_NAMES, *US_NAMES)
    wait_for_activation(cluster, "eu-2")
    cluster.processes["eu-3"].kill()
    with ThreadPoolExecutor() as executor:
        # The next proposal of eu-2 needs half a round trip to reach us-1, so the two conflict.
        change = executor.submit(apply_schema, cluster, "us-1")
        require_equal(cluster.get_status("eu-2")["catalog_version"], old_version + 1, "catalog version at the kill")
        verdict = check_majority(cluster, "eu-3")
        return verdict if change.result().holds else change.result()


run_checks(check_change_before_activation, check_change_after_activation)

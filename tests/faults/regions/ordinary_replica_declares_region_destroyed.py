"""`declare-destroyed` of a region with a spanning member works at the address of an ordinary replica.

Steps: destroy eu, and send the command and `accept-loss` to us-1. CONTROL=1 sends them to us-spanning.
Promise: O6, D6.
Expected: both succeed, and ordinary rounds seal again.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from membership_changes import get_cluster_directory
from region_outages import destroy_regions, list_names, list_seal_failures, start_spanning_cluster


def check_declaration(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    destroy_regions(cluster, "eu")
    directory_option = ("--cluster-directory", get_cluster_directory(cluster))
    for action in (("declare-destroyed", *list_names(cluster, "eu"), *directory_option), ("accept-loss",)):
        arguments = ("replica", *action, "--yes", "--timeout-seconds", 20)
        has_succeeded, output = cluster.try_latchdb(*arguments, at="us-spanning" if IS_CONTROL else "us-1")
        if not has_succeeded:
            return Verdict(False, output.splitlines()[-1])
    failures = list_seal_failures(cluster, ["us-1", "ap-1"], "local_rounds:1")
    return Verdict(not failures, f"failures of seals: {failures}")


run_checks(check_declaration)

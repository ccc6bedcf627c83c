"""The commands that wait for an unreachable member after a lost region name it, and the runbook's remedy ends the wait.

Steps: kill us-4 and region ap, and declare ap destroyed. Run `replica add`, `explain` and `accept-loss` in eu. Then declare
us-4 destroyed too, and repeat the two changes. With CONTROL=1, us-4 keeps running, and only the changes are made.
Promise: M8.
Expected: each of the four outputs names us-4, and the changes succeed afterwards.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, retry_update
from harness import Cluster, Verdict, run_checks
from membership_changes import get_cluster_directory, write_topology

AP_NAMES = ("ap-1", "ap-2", "ap-3", "ap-4")


def check_messages(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", "--no-proxy", replica_count=4)
    if not IS_CONTROL:
        cluster.kill_replicas("us-4")
    retry_update(cluster, "eu-1", "FILL", "rounds:1", 0, "ada")
    cluster.require_replies(["eu-1"], ("FINAL", "rounds:1"), ["ada"])
    cluster.kill_replicas(*AP_NAMES)
    time.sleep(3)
    retry_update(cluster, "eu-1", "FILL", "rounds:2", 0, "bob")
    topology = write_topology(cluster, "eu", {"eu-5": cluster.replicas["eu-2"]["failure_group"]})
    addition = ("replica", "add", "--topology", topology, "--cluster-directory", get_cluster_directory(cluster))
    acceptance = ("replica", "accept-loss", "--yes")
    outputs = []
    if not IS_CONTROL:
        commands = (("replica", "declare-destroyed", *AP_NAMES, "--yes"), addition, ("explain", "rounds:2"), acceptance)
        outputs = [cluster.try_latchdb(*command, "--timeout-seconds", 2, at="eu-1")[1] for command in commands]
        if unhelpful_outputs := [output for output in outputs if "us-4" not in output]:
            return Verdict(False, f"expected us-4 in each of {unhelpful_outputs}")
        declare_destroyed(cluster, ["us-4"], at="us-1")
    declare_destroyed(cluster, AP_NAMES, at="eu-1")
    results = [cluster.try_latchdb(*command, at="eu-1") for command in (acceptance, addition)]
    return Verdict(all(has_succeeded for has_succeeded, _ in results), f"{outputs}, and then {results}")


run_checks(check_messages)

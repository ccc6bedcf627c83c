"""Survivors that crash keep the last updates of a lost region, although their region has members that never started.

Steps: add one member to each failure group of eu, and start none of them. ada gets a win in us, on which eu answers yes.
After 0.5 s, destroy us, kill and start region eu, and declare us and the added members destroyed.
Control: no member is added.
Promise: G3, B12.
Expected: the survivors still answer yes.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks
from membership_changes import add_replicas


def check_answer(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    added = {} if IS_CONTROL else {f"{name}b": cluster.replicas[name]["failure_group"] for name in EU_NAMES}
    if added:
        add_replicas(cluster, "eu-1", "eu", added)
    time.sleep(3)
    cluster.write_updates("us-1", ("TALLY", "wins:ada", 1))
    cluster.require_replies(EU_NAMES, ("ATLEAST", "wins:ada", 1), 1)
    time.sleep(0.5)
    cluster.kill_replicas(*EU_NAMES, *US_NAMES)
    cluster.delete_data(*US_NAMES)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(3)
    declare_destroyed(cluster, (*US_NAMES, *added), at="eu-1")
    return cluster.check_replies(EU_NAMES, ("ATLEAST", "wins:ada", 1), 1)


run_checks(check_answer)

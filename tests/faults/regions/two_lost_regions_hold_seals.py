"""The loss of two regions may take acknowledged results, so their rounds are not final before `accept-loss`.

Steps: split eu and us from ap and sa. Dispute a slot of ap's round in eu, and destroy both regions. Declare them destroyed,
fill the last slot, replay the lost result, and accept the loss.
CONTROL=1 writes that result before the split.
Promise: D8, G17.
Expected: the round is pending until the loss is accepted, and then a conflict.

Tags: double
"""

from fault_steps import IS_CONTROL, declare_destroyed, list_alarms, retry_update
from harness import Cluster, Verdict, run_checks
from region_outages import cut_off_regions, destroy_regions, list_names, list_survivors, start_spanning_cluster
from resp import Error


def check_hold(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, "eu,us,ap,sa", "--link", "eu:us=10")
    retry_update(cluster, "ap-1", "FILL", "duels:1", 0, "ada")
    if not IS_CONTROL:
        cut_off_regions(cluster, "eu", "us")
    retry_update(cluster, "eu-1", "FILL", "duels:1", 0, "bob")
    destroy_regions(cluster, "eu", "us")
    declare_destroyed(cluster, list_names(cluster, "eu", "us"), at="ap-spanning")
    retry_update(cluster, "ap-1", "FILL", "duels:1", 1, "cy")
    survivors = list_survivors(cluster, "eu", "us")
    reply, alarms = cluster.execute_command("ap-1", "FINAL", "duels:1", "WAIT", 4000), list_alarms(cluster, survivors)
    if reply is not None:
        return Verdict(False, f"FINAL replies {reply} before accept-loss, with the alarms {alarms}")
    retry_update(cluster, "sa-1", "FILL", "duels:1", 0, "bob")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="ap-1")
    return cluster.check_replies(survivors, ("FINAL", "duels:1"), Error("CONFLICT"))


run_checks(check_hold)

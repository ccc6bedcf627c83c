"""Once the others have failed over from a dark region, each survives a restart or a lost disk as usual.

Steps: cut eu off from four regions. Then, one after the other: kill a spanning member, wipe another, wipe an ordinary replica, and kill
every ordinary replica of us. Heal.
CONTROL=1 cuts nothing off.
Promise: D2, D5, G9.
Expected: each replica becomes ready, and rounds seal at it. After the heal, eu has those rounds.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, retry_update
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, list_names, list_seal_failures, start_spanning_cluster

# The replicas that restart, and whether they lose their disks.
RESTARTS = [(("us-spanning",), False), (("ap-spanning",), True), (("sa-1",), True), (US_NAMES, False)]


def check_restarts(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, "eu,us,ap,sa")
    retry_update(cluster, "eu-1", "FILL", "local_rounds:1", 0, "ada")
    if not IS_CONTROL:
        cut_off_regions(cluster, "eu")
    require_equal(list_seal_failures(cluster, ["us-1", "ap-1", "sa-1"], "rounds:dark"), [], "seals after the cut")
    for index, (names, loses_disk) in enumerate(RESTARTS):
        time.sleep(2)
        cluster.kill_replicas(*names)
        if loses_disk:
            cluster.delete_data(*names)
        cluster.start_replicas(*names)
        if failures := list_seal_failures(cluster, [names[0], "ap-2"], f"rounds:{index}"):
            return Verdict(False, f"after the restart of {names}: {failures}")
        if not wait_until(lambda names=names: cluster.are_ready(*names), 15):
            return Verdict(False, f"{names} are not ready 15 s after their seals")
    cluster.run_action("heal")
    return cluster.check_replies(list_names(cluster, "eu"), ("FINAL", f"rounds:{len(RESTARTS) - 1}-ap-2"), ["ada"])


run_checks(check_restarts)

"""K27: a region that has forgotten the last updates of another changes no final round, and accepts rounds again later.

Steps: seal a round at us-1. Cut region us off, kill eu, delete its `remote-N` files, and start it. Send another value
for that round to eu for 3 s. Then heal the cut, or destroy us and accept the loss. CONTROL=1 keeps the files.
Promise: G5, docs/guarantees.md#only-delayed ("That region returns, or is declared destroyed").
Expected: the other value is never acknowledged, and a new round becomes final afterwards.

Tags: hang
"""

from fault_steps import declare_destroyed, query_replicas
from forgotten_entries import FINAL_KEY, restart_without_remote_entries
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks, wait_until


def check_recovery(cluster: Cluster, is_destroyed: bool) -> Verdict:
    restart_without_remote_entries(cluster)
    if wait_until(lambda: "OK" in query_replicas(cluster, EU_NAMES, "FILL", FINAL_KEY, 0, "bob").values(), 3):
        return Verdict(False, f"eu acknowledges a second value for the final key {FINAL_KEY}")
    if is_destroyed:
        cluster.kill_replicas(*US_NAMES)
        declare_destroyed(cluster, US_NAMES, at="eu-1")
        cluster.accept_loss("eu-1")
    else:
        cluster.run_action("heal")
    verdict = cluster.check_replies(["eu-1"], ("FILL", "rounds:late", 0, "bob"), "OK")
    return cluster.check_replies(EU_NAMES, ("FINAL", "rounds:late"), ["bob"]) if verdict.holds else verdict


run_checks(lambda cluster: check_recovery(cluster, False), lambda cluster: check_recovery(cluster, True))

"""After a graceful restart that directly follows the graceful stop of a peer, the region accepts round results.

Steps: stop eu-3 gracefully. Once its process has exited, restart eu-2 gracefully. Fill a round at eu-1 and eu-2 for
20 s. A `TALLY` shows that both can still commit. CONTROL=1 waits 3 s between the two stops.
Promise: B1, G7.
Expected: the round is acknowledged, and becomes final.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, query_replicas, restart_after_kill
from harness import Cluster, Verdict, run_checks, wait_until

NAMES = ("eu-1", "eu-2")
UPDATE = ("FILL", "rounds:1", 0, "ada")
DELAY_SECONDS = 3 if IS_CONTROL else 0


def stop_replica(cluster: Cluster, name: str) -> None:
    process = cluster.processes.pop(name)
    process.terminate()
    process.wait()


def check_fill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    for name in ("eu-2", "eu-3"):
        restart_after_kill(cluster, name)
        cluster.require_readiness(name)
        time.sleep(2)
    stop_replica(cluster, "eu-3")
    time.sleep(DELAY_SECONDS)
    stop_replica(cluster, "eu-2")
    cluster.start_replicas("eu-2")
    cluster.require_replies(NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    if not wait_until(lambda: "OK" in query_replicas(cluster, NAMES, *UPDATE).values(), 20):
        return Verdict(False, f"FILL gets {query_replicas(cluster, NAMES, *UPDATE)}, expected 'OK' within 20 s")
    return cluster.check_replies(NAMES, ("FINAL", "rounds:1"), ["ada"])


run_checks(check_fill, check_fill)

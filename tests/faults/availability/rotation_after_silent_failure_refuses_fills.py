"""One replica that freezes in a healthy region stops no round, even if another is about to rotate its incarnation.

Steps: kill eu-1, restart eu-3 gracefully, and start eu-1. Wait until every replica is safe to restart, and 2.3 s more.
Freeze eu-1. Fill a round at the other two. CONTROL=1 leaves eu-3 running, so that it has no incarnation to rotate.
Promises: G7, B1, M3.
Expected: the `FILL` is acknowledged, and the round becomes final.

Tags: hang
"""

import signal
import time

from fault_steps import IS_CONTROL, query_replicas
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

NAMES = ("eu-2", "eu-3")
UPDATE = ("FILL", "rounds:3", 0, "bob")
# eu-3 rotates its incarnation 3 s after the region is complete, and takes 1.5 s to detect the failure.
FREEZE_DELAY_SECONDS = 2.3


def finalize_round(cluster: Cluster, key: str) -> None:
    cluster.require_replies(NAMES, ("FILL", key, 0, "ada"), "OK")
    cluster.require_replies(NAMES, ("FINAL", key), ["ada"])


def is_region_safe_to_restart(cluster: Cluster) -> bool:
    try:
        return all(cluster.get_metric(name, "latchdb_safe_to_restart") == 1 for name in EU_NAMES)
    except (OSError, KeyError, ValueError):
        return False


def check_fill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    time.sleep(2)
    cluster.kill_replicas("eu-1")
    finalize_round(cluster, "rounds:1")
    if not IS_CONTROL:
        cluster.run_action("stop", "eu-3")
        cluster.start_replicas("eu-3")
    finalize_round(cluster, "rounds:2")
    cluster.start_replicas("eu-1")
    require_equal(wait_until(lambda: is_region_safe_to_restart(cluster), 30), True, "latchdb_safe_to_restart")
    time.sleep(FREEZE_DELAY_SECONDS)
    cluster.processes["eu-1"].send_signal(signal.SIGSTOP)
    time.sleep(4)
    if not wait_until(lambda: "OK" in query_replicas(cluster, NAMES, *UPDATE).values(), 15):
        return Verdict(False, f"FILL gets {query_replicas(cluster, NAMES, *UPDATE)}, expected 'OK' within 15 s")
    return cluster.check_replies(NAMES, ("FINAL", "rounds:3"), ["bob"])


run_checks(check_fill)

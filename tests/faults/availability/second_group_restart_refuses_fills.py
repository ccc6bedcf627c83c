"""While one failure group is down, a region accepts round results after the graceful restart of its second group.

Steps: in a region of six, stop eu-3 and eu-6, and wait until seals work. Restart the group of eu-2 and eu-5 gracefully
with one command. Fill a round for 20 s. CONTROL=1 restarts the two one after the other. STAGGERED=1 stops them 3 s
apart, and then starts both.
Promise: B1, G7, docs/guarantees.md#only-delayed: seals wait if "one is unreachable and another has restarted, unless
gracefully after the first failed".
Expected: the round is acknowledged, and becomes final.

Tags: hang
"""

import os
import time

from fault_steps import IS_CONTROL, query_replicas, retry_update
from harness import Cluster, Verdict, run_checks, wait_until

NAMES, RESTARTED_NAMES = ("eu-1", "eu-2", "eu-4", "eu-5"), ("eu-2", "eu-5")
UPDATE = ("FILL", "rounds:1", 0, "ada")


def check_fill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    time.sleep(2)
    for name in ("eu-3", "eu-6"):
        cluster.run_action("stop", name)
        time.sleep(3)
    retry_update(cluster, "eu-1", "FILL", "rounds:0", 0, "ada")
    cluster.require_replies(NAMES, ("FINAL", "rounds:0"), ["ada"])
    if IS_CONTROL or os.environ.get("STAGGERED") == "1":
        for name in RESTARTED_NAMES:
            cluster.run_action("restart" if IS_CONTROL else "stop", name)
            time.sleep(3)
    if not IS_CONTROL:
        cluster.run_action("restart", *RESTARTED_NAMES)
    cluster.require_replies(NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    if not wait_until(lambda: "OK" in query_replicas(cluster, NAMES, *UPDATE).values(), 20):
        return Verdict(False, f"FILL gets {query_replicas(cluster, NAMES, *UPDATE)}, expected 'OK' within 20 s")
    return cluster.check_replies(NAMES, ("FINAL", "rounds:1"), ["ada"])


run_checks(check_fill)

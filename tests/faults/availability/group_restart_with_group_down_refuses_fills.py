"""While one failure group is down, the region accepts round results after the graceful restart of another.

Steps: in a region of six, stop eu-3 and eu-6, and wait until seals work. Restart the group of eu-1 and eu-4 gracefully
with one command. Fill a round for 10 s. CONTROL=1 restarts the two one after the other.
Promise: B1, G7.
Expected: the round is acknowledged, and becomes final.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, query_replicas, retry_update
from harness import Cluster, Verdict, run_checks, wait_until

NAMES, RESTARTED_NAMES = ("eu-1", "eu-2", "eu-4", "eu-5"), ("eu-1", "eu-4")
UPDATE = ("FILL", "rounds:1", 0, "ada")


def check_fill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    time.sleep(2)
    for name in ("eu-3", "eu-6"):
        cluster.run_action("stop", name)
        time.sleep(3)
    retry_update(cluster, "eu-1", "FILL", "rounds:0", 0, "ada")
    cluster.require_replies(NAMES, ("FINAL", "rounds:0"), ["ada"])
    if IS_CONTROL:
        for name in RESTARTED_NAMES:
            cluster.run_action("restart", name)
            time.sleep(3)
    else:
        cluster.run_action("restart", *RESTARTED_NAMES)
    cluster.require_replies(NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    if not wait_until(lambda: "OK" in query_replicas(cluster, NAMES, *UPDATE).values(), 10):
        return Verdict(False, f"FILL gets {query_replicas(cluster, NAMES, *UPDATE)}, expected 'OK' within 10 s")
    return cluster.check_replies(NAMES, ("FINAL", "rounds:1"), ["ada"])


run_checks(check_fill)

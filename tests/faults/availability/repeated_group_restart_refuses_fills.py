"""While the failure group of the first voter is down, the region accepts rounds after two restarts of another group.

Steps: in a region of six, stop eu-1 and eu-4. Twice, restart the group of eu-3 and eu-6 gracefully with one command,
and wait until a round becomes final. CONTROL=1 stops eu-2 and eu-5 instead of eu-1 and eu-4.
Promise: B1, G7, docs/guarantees.md#only-delayed ("unless gracefully and after the first failed").
Expected: each round is acknowledged, and becomes final.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, SIX_NAMES, query_replicas, retry_update
from harness import Cluster, Verdict, run_checks, wait_until

STOPPED_NAMES, RESTARTED_NAMES = ("eu-2", "eu-5") if IS_CONTROL else ("eu-1", "eu-4"), ("eu-3", "eu-6")
NAMES = tuple(name for name in SIX_NAMES if name not in STOPPED_NAMES)
UPDATE = ("FILL", "rounds:2", 0, "ada")


def check_fill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    time.sleep(2)
    for name in STOPPED_NAMES:
        cluster.run_action("stop", name)
        time.sleep(3)
    for index in range(2):
        retry_update(cluster, "eu-3", "FILL", f"rounds:{index}", 0, "ada")
        cluster.require_replies(NAMES, ("FINAL", f"rounds:{index}"), ["ada"])
        time.sleep(3)
        cluster.run_action("restart", *RESTARTED_NAMES)
    cluster.require_replies(NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    if not wait_until(lambda: "OK" in query_replicas(cluster, NAMES, *UPDATE).values(), 15):
        return Verdict(False, f"FILL gets {query_replicas(cluster, NAMES, *UPDATE)}, expected 'OK' within 15 s")
    return cluster.check_replies(NAMES, ("FINAL", "rounds:2"), ["ada"])


run_checks(check_fill)

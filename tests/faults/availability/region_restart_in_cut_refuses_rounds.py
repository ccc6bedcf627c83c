"""K27: a region that restarts just after another is cut off accepts rounds without a home region.

Steps: seal rounds at us-1. Cut region us off, and kill and start all of eu 1 s later. Send a `FILL` to eu for 10 s.
CONTROL=1 omits the restart.
Promise: G14: updates continue while a region is cut off.
Expected: some replica of eu acknowledges the `FILL`.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, query_replicas, restart_after_kill, retry_update
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until

UPDATE = ("FILL", "rounds:late", 0, "bob")


def check_fill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 40)
    time.sleep(3)  # Every replica writes its first checkpoint.
    for index in range(5):
        retry_update(cluster, "us-1", "FILL", f"rounds:{index}", 0, "ada")
        cluster.require_replies(EU_NAMES, ("FINAL", f"rounds:{index}"), ["ada"])
    cluster.run_action("partition", "eu", "us")
    time.sleep(1)
    if not IS_CONTROL:
        restart_after_kill(cluster, *EU_NAMES)
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    holds = wait_until(lambda: "OK" in query_replicas(cluster, EU_NAMES, *UPDATE).values(), 10)
    return Verdict(holds, f"FILL gets {query_replicas(cluster, EU_NAMES, *UPDATE)}, expected 'OK' within 10 s")


run_checks(check_fill)

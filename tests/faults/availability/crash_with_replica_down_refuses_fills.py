"""While one of three replicas is down, the crash of another makes the region refuse round results.

Steps: kill eu-3, and wait until seals have resumed. Kill and start eu-2. Send a `FILL` to eu-1 and eu-2 for 10 s. A
`TALLY` shows that both can still commit. CONTROL=1 leaves eu-2 running.
Promise: B1: two failure groups are reachable.
Expected: some replica acknowledges the `FILL`.
Cause: eu-2 may have closed the stream of eu-1 together with eu-3, and returned with an old disk. See
journal/bugs/restart_with_replica_down_fills_log.md for why no rule can accept the update.

Tags: hang
"""

from fault_steps import IS_CONTROL, query_replicas, restart_after_kill
from harness import Cluster, Verdict, run_checks, wait_until

NAMES = ("eu-1", "eu-2")
UPDATE = ("FILL", "rounds:2", 0, "bob")


def check_fill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    cluster.kill_replicas("eu-3")
    cluster.require_replies(["eu-1"], ("FILL", "rounds:1", 0, "ada"), "OK")
    cluster.require_replies(NAMES, ("FINAL", "rounds:1"), ["ada"])
    if not IS_CONTROL:
        restart_after_kill(cluster, "eu-2")
    cluster.require_replies(NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    holds = wait_until(lambda: "OK" in query_replicas(cluster, NAMES, *UPDATE).values(), 10)
    return Verdict(holds, f"FILL gets {query_replicas(cluster, NAMES, *UPDATE)}, expected 'OK' within 10 s")


run_checks(check_fill)

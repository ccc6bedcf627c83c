"""While one of three replicas is down, two graceful restarts of another in quick succession stop rounds.

Steps: kill eu-3, and wait until seals have resumed. Restart eu-2 gracefully. Send SIGTERM to the new process 0.7 s
after it first answers, while it is catching up, and start eu-2 again. Send a `FILL` to eu-1 and eu-2 for 30 s. A
`TALLY` shows that both can commit. CONTROL=1 sends that SIGTERM once eu-2 serves.
Promise: B1, and docs/guarantees.md: seals do not wait for a holder that restarted "gracefully and after the first
failed".
Expected: some replica acknowledges the `FILL`.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, query_replicas, wait_until_serving
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

NAMES = ("eu-1", "eu-2")
UPDATE = ("FILL", "rounds:2", 0, "bob")


def check_fill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    cluster.kill_replicas("eu-3")
    cluster.require_replies(["eu-1"], ("FILL", "rounds:1", 0, "ada"), "OK")
    cluster.require_replies(NAMES, ("FINAL", "rounds:1"), ["ada"])
    time.sleep(3)
    cluster.run_action("stop", "eu-2")
    cluster.start_replicas("eu-2")
    require_equal(wait_until(lambda: cluster.get_status("eu-2"), 20), True, "status of eu-2")
    time.sleep(0.7)
    if IS_CONTROL:
        wait_until_serving(cluster, ["eu-2"])
    require_equal(cluster.get_status("eu-2")["is_serving"], IS_CONTROL, "is_serving of eu-2")
    process = cluster.processes["eu-2"]
    process.terminate()
    require_equal(process.wait(), 0, "exit status of eu-2")
    cluster.start_replicas("eu-2")
    cluster.require_replies(NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    holds = wait_until(lambda: "OK" in query_replicas(cluster, NAMES, *UPDATE).values(), 30)
    return Verdict(holds, f"FILL gets {query_replicas(cluster, NAMES, *UPDATE)}, expected 'OK' within 30 s")


run_checks(check_fill)

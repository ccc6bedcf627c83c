"""An acknowledged update stays readable if the two replicas that have it crash and return, while the third is down.

Steps: kill eu-3. Write a win at eu-1. Right after the reply, kill eu-1 and eu-2, and start both with intact disks.
With CRASHED=eu-1, only that replica crashes. CONTROL=1 starts eu-3 too.
Promises: G8 (each catches up before it answers), G6, G4. For this fault, docs/guarantees.md#only-delayed lists only
seals, and updates to sealable keys.
Expected: within 20 s, the session of the writer can query again, and reads its win.

Tags: hang
"""

import os
import time

from fault_steps import IS_CONTROL, query_replicas, restart_after_kill, wait_until_serving
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Connection

RUNNING_NAMES = ("eu-1", "eu-2")
CRASHED_NAMES = os.environ.get("CRASHED", "eu-1,eu-2").split(",")


def check_session(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    # The script's own processes can be killed without delay.
    restart_after_kill(cluster, *EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    time.sleep(2)
    cluster.kill_replicas("eu-3")
    time.sleep(3)
    reply = Connection(cluster.get_address("eu-1")).execute_command("TALLY", "wins:ada", "match", "AFTER", "new")
    restart_after_kill(cluster, *CRASHED_NAMES)
    require_equal(isinstance(reply, list), True, f"acknowledgement of TALLY ({reply})")
    if IS_CONTROL:
        cluster.start_replicas("eu-3")
    require_equal(wait_until_serving(cluster, RUNNING_NAMES), True, "the restart")
    query = ("ATLEAST", "wins:ada", 1, "AFTER", reply[1])
    is_readable = wait_until(lambda: isinstance(cluster.execute_command("eu-1", *query), list), 20)
    answers = query_replicas(cluster, RUNNING_NAMES, *query)
    totals = query_replicas(cluster, RUNNING_NAMES, "PROGRESS", "wins:ada")
    return Verdict(is_readable, f"the writer's session gets {answers}; a new session reads {totals}, expected 1")


run_checks(check_session)

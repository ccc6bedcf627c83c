"""A replica whose syncs fail during its start resumes unaided once the disk works.

Steps: write a tally, kill eu-2, make its syncs fail, and start it. Let the syncs succeed after 3 s.
CONTROL=1 omits the failure.
Promise: G12.
Expected: the process keeps running, becomes ready, and has the tally, without an alarm.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, list_alarms
from harness import Cluster, Verdict, run_checks, wait_until


def check_start(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu")
    cluster.write_updates("eu-2", ("TALLY", "wins:ada", "match"))
    cluster.kill_replicas("eu-2")
    cluster.set_sync_faults("eu-2", is_failing=not IS_CONTROL)
    cluster.start_replicas("eu-2")
    time.sleep(3)
    cluster.set_sync_faults("eu-2")
    wait_until(lambda: cluster.has_exited("eu-2") or cluster.are_ready("eu-2"), 30)
    if cluster.has_exited("eu-2"):
        return Verdict(False, "eu-2 has exited; expected it to wait for its disk")
    reply = cluster.execute_command("eu-2", "PROGRESS", "wins:ada")
    wait_until(lambda: not list_alarms(cluster, ["eu-2"]), 10)
    alarms = list_alarms(cluster, ["eu-2"])
    return Verdict(reply == 1 and not alarms, f"PROGRESS at eu-2 replies {reply}, expected 1; alarms: {alarms}")


run_checks(check_start)

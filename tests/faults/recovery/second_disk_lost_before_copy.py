"""K8: a second lost disk raises the alarm if the first wiped holder has no copy on its disk yet.

Steps: stop eu-3. Write 20 MB at eu-1, seal a round as a, and let the logs be truncated, with a checkpoint interval of 1
s. Restart eu-2 with an empty disk, whose syncs take 200 ms. One second after it has caught up and reports
`single_copy`, kill eu-1 and eu-2, and empty the disk of eu-1. Start all three, and fill the round with x.
Control: the second loss comes after `redundancy` at eu-2 is `two_copies`.
Promise: G17, G5, B12.
Expected: the round is still final as a, or it is pending and there is an alarm.

Tags: double
"""

import os
import time

from fault_steps import IS_CONTROL, list_alarms, query_replicas, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", "--set", "settings.checkpoint_interval_ms=1000")
    time.sleep(3)  # Every replica writes its first checkpoint.
    cluster.run_action("stop", "eu-3")
    retry_update(cluster, "eu-1", "FILL", "rounds:0", 0, "a")
    for index in range(200):
        padding = [("SADD", f"badges:{index}", os.urandom(1000)) for _ in range(100)]
        require_equal(set(cluster.open_session("eu-1").execute_pipeline(padding)), {0}, "replies to SADD")
    retry_update(cluster, "eu-1", "FILL", "rounds:1", 0, "a")
    cluster.require_replies(["eu-1", "eu-2"], ("FINAL", "rounds:1"), ["a"])
    time.sleep(10)  # The logs are truncated.

    cluster.kill_replicas("eu-2")
    cluster.delete_data("eu-2")
    cluster.set_sync_faults("eu-2", delay_ms=200)
    cluster.start_replicas("eu-2")
    wait_until(lambda: cluster.get_status("eu-2").get("redundancy") in ("single_copy", "two_copies"), 30)
    time.sleep(1)
    if IS_CONTROL:
        require_equal(
            wait_until(lambda: cluster.get_status("eu-2")["redundancy"] == "two_copies", 60), True, "two copies"
        )
    cluster.kill_replicas("eu-2")
    cluster.kill_replicas("eu-1")
    cluster.delete_data("eu-1")
    cluster.set_sync_faults("eu-2")
    cluster.start_replicas(*EU_NAMES)
    time.sleep(15)
    cluster.execute_command("eu-1", "FILL", "rounds:1", 0, "x")
    time.sleep(2)
    values, alarms = query_replicas(cluster, EU_NAMES, "FINAL", "rounds:1"), list_alarms(cluster, EU_NAMES)
    return Verdict(
        all(value == ["a"] for value in values.values()) or (["x"] not in values.values() and bool(alarms)),
        f"FINAL was a, and is {values} with alarms {alarms}, expected a, or nil and an alarm",
    )


run_checks(check_alarm)

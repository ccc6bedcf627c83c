"""After a graceful restart with one replica down, the rollback of two data directories raises the alarm.

Steps: stop eu-1 and eu-2, copy their data directories, and start them. Stop eu-3, restart eu-2 gracefully, and start
eu-3, which logs streams of the later processes of both. Stop eu-3. Fill a round with a and b, and read it as final.
Kill eu-1 and eu-2, put the copies back, and start all three. Fill the round with x and y.
CONTROL=1 restarts eu-2 while eu-3 is running, so that it leaves no shutdown record.
Promise: G17, G5, B12. The copies are not of the last processes, and the third holder has run since.
Expected: no replica gives another final value than a, b before `accept-loss`, and some replica raises `logs_lost`.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, list_alarms, query_replicas, retry_update, roll_back_data, save_data
from harness import EU_NAMES, Cluster, Verdict, run_checks

SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)", home_region = "eu" }\n'
OLD_NAMES = ("eu-1", "eu-2")


def stop_replica(cluster: Cluster, name: str) -> None:
    process = cluster.processes.pop(name)
    process.terminate()
    process.wait()


def seal_round(cluster: Cluster, key: str) -> None:
    for index, value in enumerate("ab"):
        retry_update(cluster, "eu-1", "FILL", key, index, value)
    cluster.require_replies(OLD_NAMES, ("FINAL", key), ["a", "b"])


def check_rollback(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    time.sleep(3)
    cluster.kill_replicas(*OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.start_replicas(*OLD_NAMES)
    cluster.require_readiness(*EU_NAMES)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_action("stop", "eu-3")
    time.sleep(2)
    stop_replica(cluster, "eu-2")
    cluster.start_replicas("eu-2")
    seal_round(cluster, "rounds:0")
    if not IS_CONTROL:
        cluster.run_action("restart", "eu-3")
    for name in EU_NAMES:
        cluster.run_latchdb("replica", "check-restart", "--timeout-seconds", 30, at=name)
    time.sleep(3)
    cluster.run_action("stop", "eu-3")
    seal_round(cluster, "rounds:1")

    cluster.kill_replicas(*OLD_NAMES)
    roll_back_data(cluster, *OLD_NAMES)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(8)
    for index, value in enumerate("xy"):
        cluster.execute_command("eu-1", "FILL", "rounds:1", index, value)
    time.sleep(8)
    answers = query_replicas(cluster, EU_NAMES, "FINAL", "rounds:1")
    alarms = [alarm[:60] for alarm in list_alarms(cluster, EU_NAMES)]
    is_intact = all(reply == ["a", "b"] for reply in answers.values())
    holds = ["x", "y"] not in answers.values() and (is_intact or bool(alarms))
    return Verdict(holds, f"FINAL was a, b and is now {answers}, expected a, b or nil; alarms {alarms}")


run_checks(check_rollback)

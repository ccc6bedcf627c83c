"""A rollback of two disks is detected even if the third replica has returned from an outage only for a moment.

Steps: kill eu-1. Stop eu-2 and eu-3 in turn, copy the data directory of each, and start it. Start eu-1, and kill it as
soon as it is ready. Fill a round with a and b, and read it as final. Kill eu-2 and eu-3, put the copies back, start all
three, and fill the round with x and y. CONTROL=1 kills eu-1 as soon as `check-restart` passes.
Promises: G17, G5. Only snapshots of the last processes are documented as undetectable.
Expected: no replica gives another final value than a, b before `accept-loss`, and `logs_lost` is raised.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, list_alarms, query_replicas, roll_back_data, save_data
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until

SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)" }\n'
OLD_NAMES = ("eu-2", "eu-3")


def check_rollback(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    time.sleep(2)
    cluster.kill_replicas("eu-1")
    time.sleep(3)
    for name in OLD_NAMES:
        cluster.run_action("stop", name)
        save_data(cluster, name)
        cluster.start_replicas(name)
        cluster.require_readiness(*OLD_NAMES)
        time.sleep(1)
    cluster.start_replicas("eu-1")
    cluster.require_readiness("eu-1")
    if IS_CONTROL:
        cluster.run_latchdb("replica", "check-restart", at="eu-1")
    cluster.kill_replicas("eu-1")
    fills = [("FILL", "rounds:1", index, value) for index, value in enumerate("ab")]
    wait_until(lambda: all(cluster.execute_command("eu-3", *fill) == "OK" for fill in fills), 20)
    if cluster.wait_for_replies(OLD_NAMES, ("FINAL", "rounds:1"), ["a", "b"], 10) != [["a", "b"]] * 2:
        return Verdict(True, "eu-1 crashed while a Close needed it, so the round did not become final")

    cluster.kill_replicas(*OLD_NAMES)
    roll_back_data(cluster, *OLD_NAMES)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(6)
    for index, value in enumerate("xy"):
        cluster.execute_command("eu-3", "FILL", "rounds:1", index, value)
    answers = query_replicas(cluster, EU_NAMES, "FINAL", "rounds:1", "WAIT", 1500)
    alarms = [alarm[:60] for alarm in list_alarms(cluster, EU_NAMES)]
    is_intact = all(reply == ["a", "b"] for reply in answers.values())
    summary = f"FINAL was a, b and is now {answers}, expected a, b or nil; alarms: {alarms}"
    return Verdict(["x", "y"] not in answers.values() and (is_intact or bool(alarms)), summary)


run_checks(check_rollback)

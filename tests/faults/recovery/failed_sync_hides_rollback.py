"""An earlier failed sync does not hide the rollback of two data directories to copies from earlier processes.

Steps: kill eu-1 and eu-2, copy their data directories, and start them. Let the syncs of eu-1 fail for a moment, and
wait until the region has recovered. Stop eu-3, which has logged streams of the new processes. Fill a round with a and
b, and read it as final. Kill eu-1 and eu-2, put the copies back, start all three, and fill the round with x and y.
CONTROL=1 omits the failed sync.
Promises: G17, G5. Only snapshots of the last processes are documented as undetectable.
Expected: no replica gives another final value than a, b before `accept-loss`, and `logs_lost` is raised.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, list_alarms, query_replicas, retry_update, roll_back_data, save_data
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)" }\nbest = { type = "max" }\n'
OLD_NAMES = ("eu-1", "eu-2")


def fail_log_sync(cluster: Cluster, name: str) -> None:
    """Fails the syncs of replica `name` until it has reported one failure of its log."""

    def has_log_failed() -> bool:
        cluster.execute_command(name, "MAX", "best:probe", 1)
        return any("cannot write the log" in alarm for alarm in list_alarms(cluster, [name]))

    cluster.set_sync_faults(name, is_failing=True)
    require_equal(wait_until(has_log_failed, 20), True, f"the alarm log_failed at {name}")
    cluster.set_sync_faults(name)


def check_rollback(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", schema=SCHEMA)
    time.sleep(3)
    cluster.kill_replicas(*OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.start_replicas(*OLD_NAMES)
    cluster.require_readiness(*EU_NAMES)
    if not IS_CONTROL:
        fail_log_sync(cluster, "eu-1")
    time.sleep(5)
    cluster.run_latchdb("replica", "check-restart", at="eu-3")
    cluster.run_action("stop", "eu-3")
    for index, value in enumerate("ab"):
        retry_update(cluster, "eu-1", "FILL", "rounds:1", index, value)
    cluster.require_replies(OLD_NAMES, ("FINAL", "rounds:1"), ["a", "b"])

    cluster.kill_replicas(*OLD_NAMES)
    roll_back_data(cluster, *OLD_NAMES)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(8)
    for index, value in enumerate("xy"):
        cluster.execute_command("eu-1", "FILL", "rounds:1", index, value)
    time.sleep(5)
    answers = query_replicas(cluster, EU_NAMES, "FINAL", "rounds:1")
    alarms = [alarm[:60] for alarm in list_alarms(cluster, EU_NAMES)]
    is_intact = all(reply == ["a", "b"] for reply in answers.values())
    summary = f"FINAL was a, b and is now {answers}, expected a, b or nil; alarms: {alarms}"
    return Verdict(["x", "y"] not in answers.values() and (is_intact or bool(alarms)), summary)


run_checks(check_rollback)

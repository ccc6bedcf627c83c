"""K25: `accept-loss` succeeds only once the lost streams are closed, and final answers resume.

Steps: with regions eu and us, empty the disks of eu-1 and eu-2 while us-3 is stopped, so that the lost streams cannot
close. Wait for `logs_lost` in eu, and run `accept-loss` at us-1. Start us-3. If the command failed, repeat it.
Control: us-3 keeps running, and the command is sent once us-1 has the alarm too.
Promise: G17, M5: the alarm ends with `accept-loss`.
Expected: 25 s after `accept-loss` has succeeded, no alarm is up, and a key becomes final.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, list_alarms, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

COMMAND = ("replica", "accept-loss", "--yes", "--timeout-seconds", 5)


def has_loss_alarm(cluster: Cluster, *names: str) -> bool:
    return any("accept-loss" in alarm for alarm in list_alarms(cluster, names))


def check_acceptance(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    cluster.write_updates("eu-1", ("MAX", "best:ada", 10))
    if not IS_CONTROL:
        cluster.run_action("stop", "us-3")
    cluster.kill_replicas("eu-1", "eu-2")
    cluster.delete_data("eu-1", "eu-2")
    cluster.start_replicas("eu-1", "eu-2")
    require_equal(wait_until(lambda: has_loss_alarm(cluster, *EU_NAMES), 30), True, "logs_lost in eu")
    time.sleep(15)
    is_accepted, output = cluster.try_latchdb(*COMMAND, at="us-1")
    if not IS_CONTROL:
        cluster.start_replicas("us-3")
    if not is_accepted:
        require_equal(wait_until(lambda: cluster.try_latchdb(*COMMAND, at="us-1")[0], 60), True, "accept-loss")
    retry_update(cluster, "us-1", "SEAL", "best:ada")
    value = cluster.execute_command("us-1", "FINAL", "best:ada", "WAIT", 25_000)
    is_alarm_up = not wait_until(lambda: not has_loss_alarm(cluster, *cluster.replicas), 3)
    summary = f"after {output!r}, FINAL is {value!r} and logs_lost is up: {is_alarm_up}, expected 10 and False"
    return Verdict(value == 10 and not is_alarm_up, summary)


run_checks(check_acceptance)

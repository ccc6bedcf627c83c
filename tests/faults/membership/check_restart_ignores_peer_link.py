"""`check-restart` and `latchdb_safe_to_restart` fail at the only replica through which its region commits.

Steps: of three replicas, cut the link between eu-2 and eu-3. All three still acknowledge updates. If `check-restart`
passes at eu-1 or its metric is 1, stop it gracefully, and write at the other two for 10 s. CONTROL=1 omits the cut.
Promises: M3, O7.
Expected: the check fails, or the other replicas acknowledge an update.

Tags: promise
"""

import time

from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL


def check_graceful_stop(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    if not IS_CONTROL:
        cluster.run_action("partition", "eu-2", "eu-3")
    time.sleep(5)
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    has_passed = cluster.try_latchdb("replica", "check-restart", "--timeout-seconds", 5, at="eu-1")[0]
    metric = cluster.get_metric("eu-1", "latchdb_safe_to_restart")
    if not has_passed and metric == 0:
        return Verdict(True, "check-restart fails and latchdb_safe_to_restart is 0, as expected")

    cluster.run_action("stop", "eu-1")
    replies = []

    def send_updates() -> bool:
        replies[:] = [cluster.execute_command(name, "TALLY", "wins:ada", "match-2") for name in ("eu-2", "eu-3")]
        return "OK" in replies

    return Verdict(
        wait_until(send_updates, 10),
        f"check-restart passed: {has_passed}, latchdb_safe_to_restart: {metric:.0f}; expected OK within 10 s of the stop "
        f"of eu-1, and the last replies of eu-2 and eu-3 were {replies}",
    )


run_checks(check_graceful_stop)

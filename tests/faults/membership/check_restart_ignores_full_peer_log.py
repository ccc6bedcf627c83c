"""`check-restart` fails while a peer cannot mirror, because its log is full.

Steps: of three replicas, eu-3 cannot write its checkpoint, because of a file size limit that stands for a nearly full
disk. Write until it exceeds `log_limit_bytes`, which is lowered to save time. If `check-restart` passes at eu-1 or its
metric is 1, stop it gracefully, and write at the other two for 15 s. CONTROL=1 omits the file size limit.
Promises: M3, O7.
Expected: the check fails, or the other replicas acknowledge an update.

Tags: promise
"""

import os
import resource
import time

from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL

FILE_SIZE_LIMIT_BYTES = 2_000_000


def check_graceful_stop(cluster: Cluster) -> Verdict:
    cluster.start_regions(
        "eu", "--set", "settings.replication.log_limit_bytes=6000000", "--set", "settings.log_segment_bytes=200000"
    )
    if not IS_CONTROL:
        resource.prlimit(cluster.replicas["eu-3"]["pid"], resource.RLIMIT_FSIZE, (FILE_SIZE_LIMIT_BYTES,) * 2)
    for _ in range(80):
        for name in EU_NAMES:
            cluster.open_session(name).execute_pipeline(
                [("SADD", "badges:ada", os.urandom(500).hex()) for _ in range(200)]
            )
        time.sleep(0.2)
    time.sleep(5)
    cluster.require_replies(("eu-1", "eu-2"), ("TALLY", "wins:ada", "match-1"), "OK")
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
        wait_until(send_updates, 15),
        f"check-restart passed: {has_passed}, latchdb_safe_to_restart: {metric:.0f}; expected OK within 15 s of the stop "
        f"of eu-1, and the last replies of eu-2 and eu-3 were {replies}",
    )


run_checks(check_graceful_stop)

"""A replica that restarts behind a partial cut does not count the writes of the majority against its limit.

Steps: in a region of five with a `minority_backlog_bytes` of 4 MiB, cut eu-1 off from all but eu-5, which reaches every replica.
Restart eu-1, and wait until it acknowledges an update. Write 6 MiB at eu-2. Then send eu-1 five wins.
CONTROL=1: eu-1 does not restart.
Promises: G15, B1, and docs/recovery.md.
Expected: no win is refused with `minority_backlog`.

Tags: promise
"""

import time

from convergence import IS_CONTROL, build_options, overwrite_scores
from fault_steps import partition_network, restart_after_kill, retry_update
from harness import Cluster, Verdict, run_checks

LIMIT_BYTES, WRITTEN_BYTES, WIN_COUNT = 4 << 20, 6 << 20, 5


def check_minority_limit(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *build_options({"replication.minority_backlog_bytes": LIMIT_BYTES}), replica_count=5)
    partition_network(cluster, ["eu-1"], ["eu-2", "eu-3", "eu-4"])
    time.sleep(5)
    if not IS_CONTROL:
        restart_after_kill(cluster, "eu-1")
    retry_update(cluster, "eu-1", "SADD", "badges:ada", "first")
    time.sleep(2)
    overwrite_scores(cluster, "eu-2", WRITTEN_BYTES)
    replies = []
    for index in range(WIN_COUNT):
        time.sleep(1)
        replies.append(str(cluster.execute_command("eu-1", "TALLY", "wins:ada", index)))
    refusals = [reply for reply in replies if "minority_backlog" in reply]
    return Verdict(not refusals, f"{len(refusals)} of {WIN_COUNT} wins are refused, expected none: {set(replies)}")


run_checks(check_minority_limit)

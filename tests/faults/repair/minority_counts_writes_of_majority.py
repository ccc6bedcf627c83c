"""The write limit of a minority does not count what the majority of its region writes.

Steps: cut eu-1 and eu-5 off from the other three replicas of eu. Both sides still reach us. Write 6 MiB at eu-2, in the
majority, with a `minority_backlog_bytes` of 4 MiB. Then send eu-1 the first five wins of the minority.
CONTROL=1: the minority does not reach us either.
Promises: G15, B1.
Expected: no win is refused with `minority_backlog`.

Tags: promise
"""

import time

from convergence import IS_CONTROL, build_options, overwrite_scores
from fault_steps import PAIR_NAMES, partition_network, retry_update
from harness import Cluster, Verdict, run_checks

LIMIT_BYTES, WRITTEN_BYTES, WIN_COUNT = 4 << 20, 6 << 20, 5
MAJORITY_NAMES = ["eu-2", "eu-3", "eu-4"]


def check_minority_limit(cluster: Cluster) -> Verdict:
    options = build_options({"replication.minority_backlog_bytes": LIMIT_BYTES})
    cluster.start_regions("eu,us", *options, replica_count=5)
    us_names = [name for name in cluster.replicas if name.startswith("us-")]
    partition_network(cluster, PAIR_NAMES, MAJORITY_NAMES + (us_names if IS_CONTROL else []))
    time.sleep(4)
    retry_update(cluster, "eu-1", "SADD", "badges:ada", "first")
    overwrite_scores(cluster, "eu-2", WRITTEN_BYTES)
    replies = []
    for index in range(WIN_COUNT):
        time.sleep(1)
        replies.append(str(cluster.execute_command("eu-1", "TALLY", "wins:ada", index)))
    refusals = [reply for reply in replies if "minority_backlog" in reply]
    return Verdict(not refusals, f"{len(refusals)} of {WIN_COUNT} wins are refused, expected none: {refusals[:1]}")


run_checks(check_minority_limit)

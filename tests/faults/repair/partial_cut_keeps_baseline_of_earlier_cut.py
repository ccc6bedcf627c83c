"""A replica that starts behind a partial cut does not count its region's writes since an earlier partition.

Steps: in a region of five with a `minority_backlog_bytes` of 4 MiB, isolate eu-1, kill it, and heal the network. Write 6 MiB
at eu-2. Cut eu-1 off from all but eu-5, which reaches every replica, and start it. Send eu-1 five wins.
CONTROL=1: eu-1 is killed without being isolated first.
Promises: G15, B1.
Expected: no win is refused with `minority_backlog`.

Tags: promise
"""

import time

from convergence import IS_CONTROL, build_options, overwrite_scores
from fault_steps import partition_network, wait_until_serving
from harness import Cluster, Verdict, require_equal, run_checks

LIMIT_BYTES, WRITTEN_BYTES, WIN_COUNT = 4 << 20, 6 << 20, 5


def check_minority_limit(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *build_options({"replication.minority_backlog_bytes": LIMIT_BYTES}), replica_count=5)
    if not IS_CONTROL:
        cluster.run_action("isolate", "eu-1")
    time.sleep(3)
    cluster.kill_replicas("eu-1")
    cluster.run_action("heal")
    overwrite_scores(cluster, "eu-2", WRITTEN_BYTES)
    partition_network(cluster, ["eu-1"], ["eu-2", "eu-3", "eu-4"])
    cluster.start_replicas("eu-1")
    require_equal(wait_until_serving(cluster, ["eu-1"]), True, "start of eu-1")
    replies = []
    for index in range(WIN_COUNT):
        time.sleep(1)
        replies.append(str(cluster.execute_command("eu-1", "TALLY", "wins:ada", index)))
    refusals = [reply for reply in replies if "minority_backlog" in reply]
    return Verdict(not refusals, f"{len(refusals)} of {WIN_COUNT} wins are refused, expected none: {set(replies)}")


run_checks(check_minority_limit)

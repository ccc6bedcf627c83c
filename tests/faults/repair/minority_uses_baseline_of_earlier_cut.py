"""A replica that starts in a minority does not count its region's writes since an earlier partition.

Steps: in a region of six with a `minority_backlog_bytes` of 4 MiB, isolate eu-1, kill it, and heal the network. Write 6 MiB
at eu-2. Kill all replicas, and start only eu-1 and eu-5. Send eu-1 the first five wins of that minority.
CONTROL=1: eu-1 is killed without being isolated first.
Promises: G15, B1.
Expected: no win is refused with `minority_backlog`.

Tags: promise
"""

import time

from convergence import IS_CONTROL, build_options, overwrite_scores
from fault_steps import PAIR_NAMES, SIX_NAMES, retry_update, wait_until_serving
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

LIMIT_BYTES, WRITTEN_BYTES, WIN_COUNT = 4 << 20, 6 << 20, 5


def check_minority_limit(cluster: Cluster) -> Verdict:
    options = build_options({"replication.minority_backlog_bytes": LIMIT_BYTES, "checkpoint_interval_ms": 1000})
    cluster.start_regions("eu", *options, replica_count=6)
    if not IS_CONTROL:
        cluster.run_action("isolate", "eu-1")
        time.sleep(3)
    cluster.kill_replicas("eu-1")
    cluster.run_action("heal")
    overwrite_scores(cluster, "eu-2", WRITTEN_BYTES)
    time.sleep(1)
    checkpoint_count = cluster.get_counter("eu-5", "checkpoints")
    retry_update(cluster, "eu-5", "SADD", "badges:ada", "last")
    has_checkpoint = wait_until(lambda: cluster.get_counter("eu-5", "checkpoints") > checkpoint_count, 10)
    require_equal(has_checkpoint, True, "a checkpoint at eu-5")
    cluster.kill_replicas(*SIX_NAMES[1:])
    cluster.start_replicas(*PAIR_NAMES)
    require_equal(wait_until_serving(cluster, PAIR_NAMES), True, f"start of {PAIR_NAMES}")
    replies = []
    for index in range(WIN_COUNT):
        time.sleep(1)
        replies.append(str(cluster.execute_command("eu-1", "TALLY", "wins:ada", index)))
    refusals = [reply for reply in replies if "minority_backlog" in reply]
    return Verdict(not refusals, f"{len(refusals)} of {WIN_COUNT} wins are refused, expected none: {refusals[:1]}")


run_checks(check_minority_limit)

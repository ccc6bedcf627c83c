"""With two replicas of different failure groups of a region of six down, the crash of a third stops no log truncation.

Steps: as in first_voter_crash_with_group_down_fills_log, but stop eu-4, and 5 s later eu-5. Kill and start eu-1.
Control: eu-2 is killed instead.
Promises: B1, B10, R8: three failure groups are reachable, and docs/guarantees.md lists no such delay of truncation.
Expected: every update is acknowledged.

Tags: hang
"""

import time

from convergence import build_options
from fault_steps import IS_CONTROL, restart_after_kill, retry_update
from harness import Cluster, Verdict, run_checks, wait_until

SETTINGS = {"replication.log_limit_bytes": 24 << 20, "log_segment_bytes": 1 << 20, "checkpoint_interval_ms": 1000}
KILLED_NAME = "eu-2" if IS_CONTROL else "eu-1"


def check_updates(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *build_options(SETTINGS), replica_count=6)
    for name in ("eu-4", "eu-5"):
        time.sleep(5)
        cluster.run_action("stop", name)
    time.sleep(10)
    restart_after_kill(cluster, KILLED_NAME)
    retry_update(cluster, KILLED_NAME, "TALLY", "wins:ada", "match-1")
    for index in range(160):
        updates = [("SADD", f"badges:{index}", f"{number:01000}") for number in range(100)]
        if not wait_until(lambda: set(cluster.open_session("eu-3").execute_pipeline(updates)) == {0}, 30):
            error = cluster.execute_command("eu-3", "SADD", "badges:last", "member")
            return Verdict(False, f"after {index / 10} MB, updates fail for 30 s with '{error}', expected 16 MB")
        time.sleep(0.1)
    return Verdict(True, f"16 MB are acknowledged after the crash of {KILLED_NAME}")


run_checks(check_updates)

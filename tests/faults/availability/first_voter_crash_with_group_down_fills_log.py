"""With one failure group of a region of six down, a crash of the first voter stops log truncation.

Steps: set `log_limit_bytes` to 24 MiB, and the checkpoint interval to 1 s, to reach the limit sooner. Stop eu-2 and
eu-5, and wait 10 s. Kill and start eu-1, the first voter. Write 16 MB at eu-3, repeating refused updates for up to 30
s. The second check stops eu-1 and eu-4, and kills eu-2, to which the tie-breaker has moved. CONTROL=1 kills the other
member of the first voter's failure group instead.
Promise: B1, B10, R8: two failure groups are reachable, and docs/guarantees.md lists no such delay of truncation.
Expected: every update is acknowledged.

Tags: hang, slow
"""

import time

from convergence import build_options
from fault_steps import IS_CONTROL, restart_after_kill, retry_update
from harness import Cluster, Verdict, run_checks, wait_until

SETTINGS = {"replication.log_limit_bytes": 24 << 20, "log_segment_bytes": 1 << 20, "checkpoint_interval_ms": 1000}


def check_updates(cluster: Cluster, stopped_names: tuple[str, str], killed_name: str) -> Verdict:
    cluster.start_regions("eu", *build_options(SETTINGS), replica_count=6)
    time.sleep(2)
    cluster.run_action("stop", *stopped_names)
    time.sleep(10)
    restart_after_kill(cluster, killed_name)
    retry_update(cluster, killed_name, "TALLY", "wins:ada", "match-1")
    for index in range(160):
        updates = [("SADD", f"badges:{index}", f"{number:01000}") for number in range(100)]
        if not wait_until(lambda: set(cluster.open_session("eu-3").execute_pipeline(updates)) == {0}, 30):
            error = cluster.execute_command("eu-3", "SADD", "badges:last", "member")
            summary = f"{index / 10} MB after the crash of {killed_name}, updates fail for 30 s with '{error}'"
            return Verdict(False, f"{summary}, expected 16 MB")
        time.sleep(0.1)
    return Verdict(True, f"16 MB are acknowledged after the crash of {killed_name}")


def check_initial_first_voter(cluster: Cluster) -> Verdict:
    return check_updates(cluster, ("eu-2", "eu-5"), "eu-4" if IS_CONTROL else "eu-1")


def check_moved_first_voter(cluster: Cluster) -> Verdict:
    return check_updates(cluster, ("eu-1", "eu-4"), "eu-5" if IS_CONTROL else "eu-2")


run_checks(check_initial_first_voter, check_moved_first_voter)

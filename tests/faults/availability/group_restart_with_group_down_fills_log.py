"""With the failure group of the first voter down and another restarted gracefully, logs are truncated.

Steps: in a region of six, set `log_limit_bytes` to 24 MiB, and the checkpoint interval to 1 s, to reach the limit
sooner. Stop eu-1 and eu-4, and allow up to 10 s for the change of the voters. Restart eu-3 and eu-6 gracefully with one
command. Write 16 MB at eu-3, repeating refused updates for up to 20 s. CONTROL=1 stops eu-2 and eu-5 instead.
Promise: B1, B10, R8: two failure groups are reachable.
Expected: every update is acknowledged.

Tags: hang
"""

import time

from convergence import build_options
from fault_steps import IS_CONTROL, retry_update
from harness import Cluster, Verdict, run_checks, wait_until

SETTINGS = {"replication.log_limit_bytes": 24 << 20, "log_segment_bytes": 1 << 20, "checkpoint_interval_ms": 1000}


def check_updates(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *build_options(SETTINGS), replica_count=6)
    time.sleep(2)
    catalog_version = cluster.get_status("eu-3")["catalog_version"]
    for name in ("eu-2", "eu-5") if IS_CONTROL else ("eu-1", "eu-4"):
        cluster.run_action("stop", name)
        time.sleep(3)
    wait_until(lambda: IS_CONTROL or cluster.get_status("eu-3")["catalog_version"] == catalog_version + 2, 7)
    cluster.run_action("restart", "eu-3", "eu-6")
    retry_update(cluster, "eu-3", "FILL", "rounds:1", 0, "ada")
    for index in range(160):
        updates = [("SADD", f"badges:{index}", f"{number:01000}") for number in range(100)]
        if not wait_until(lambda: set(cluster.open_session("eu-3").execute_pipeline(updates)) == {0}, 20):
            error = cluster.execute_command("eu-3", "SADD", "badges:last", "member")
            return Verdict(False, f"after {index / 10} MB, updates fail for 20 s with '{error}', expected 16 MB")
        time.sleep(0.1)
    return Verdict(True, "16 MB are acknowledged")


run_checks(check_updates)

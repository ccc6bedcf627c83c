"""Adding a replica gives the tie-breaker back to a failure group that is down, and it never moves again.

Steps: in a region of six, set `log_limit_bytes` to 24 MiB, and the checkpoint interval to 1 s, to reach the limit
sooner. Stop eu-1 and eu-4, and wait until the tie-breaker has moved. Add eu-7 to the failure group of eu-2, start it,
and wait 15 s. Restart eu-3 and eu-6 gracefully with one command. Write 40 MB at eu-3, repeating refused updates for up
to 30 s. CONTROL=1 adds eu-7 before eu-1 and eu-4 stop.
Promise: B1, B10, R8: two failure groups are reachable, and the restart follows the failure by far more than 3 s.
Expected: every update is acknowledged.

Tags: hang, slow
"""

import time

from convergence import build_options
from fault_steps import IS_CONTROL, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import add_replicas

SETTINGS = {"replication.log_limit_bytes": 24 << 20, "log_segment_bytes": 1 << 20, "checkpoint_interval_ms": 1000}


def get_catalog_version(cluster: Cluster) -> int:
    return cluster.get_status("eu-3")["catalog_version"]


def add_seventh_replica(cluster: Cluster) -> None:
    add_replicas(cluster, "eu-2", "eu", {"eu-7": cluster.replicas["eu-2"]["failure_group"]})
    cluster.start_replicas("eu-7")
    cluster.require_readiness("eu-7")
    time.sleep(15)


def check_updates(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *build_options(SETTINGS), replica_count=6)
    time.sleep(2)
    if IS_CONTROL:
        add_seventh_replica(cluster)
    catalog_version = get_catalog_version(cluster)
    cluster.run_action("stop", "eu-1", "eu-4")
    has_moved = wait_until(lambda: get_catalog_version(cluster) == catalog_version + 2, 20)
    require_equal(has_moved, True, "move of the tie-breaker within 20 s")
    if not IS_CONTROL:
        add_seventh_replica(cluster)
    cluster.run_action("restart", "eu-3", "eu-6")
    retry_update(cluster, "eu-3", "FILL", "rounds:1", 0, "ada")
    for index in range(400):
        updates = [("SADD", f"badges:{index}", f"{number:01000}") for number in range(100)]
        if not wait_until(lambda: set(cluster.open_session("eu-3").execute_pipeline(updates)) == {0}, 30):
            error = cluster.execute_command("eu-3", "SADD", "badges:last", "member")
            return Verdict(False, f"after {index / 10} MB, updates fail for 30 s with '{error}', expected 40 MB")
        time.sleep(0.1)
    return Verdict(True, "40 MB are acknowledged")


run_checks(check_updates)

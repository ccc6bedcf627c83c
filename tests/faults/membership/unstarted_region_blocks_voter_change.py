"""A replacement gets its vote although an added region has not started, so its region survives one crash.

Steps: run `replica add` for region us, and start none of its replicas. Replace eu-1 by eu-4, and wait for up to 20 s
until `check-restart` passes at eu-2. Kill eu-2. CONTROL=1 adds no region.
Promises: G7, O7, F5, B10.
Expected: `check-restart` passes, and eu-3 and eu-4, which are two of three members, serve `FEED` and accept 40 MB.

Tags: hang
"""

import time
from contextlib import suppress

from harness import FEED_SCHEMA, Cluster, Error, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas, get_cluster_directory

SCHEMA = FEED_SCHEMA + '[keyspaces.badges]\ntype = "set"\n'
MEMBER_COUNT = 40_000


def check_service_after_crash(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    if not IS_CONTROL:
        add_replicas(cluster, "eu-2", "us", {"us-1": "us-a", "us-2": "us-b", "us-3": "us-c"})
    cluster.kill_replicas("eu-1")
    add_replicas(cluster, "eu-2", "eu", {"eu-4": "eu-a"})
    cluster.start_replicas("eu-4")
    cluster.require_readiness("eu-4")
    cluster.run_latchdb("replica", "remove", "eu-1", "--cluster-directory", get_cluster_directory(cluster), at="eu-2")
    is_restart_safe, output = cluster.try_latchdb("replica", "check-restart", "--timeout-seconds", 20, at="eu-2")

    cluster.kill_replicas("eu-2")
    time.sleep(5)
    is_feed_served = wait_until(
        lambda: not isinstance(cluster.execute_command("eu-3", "FEED", "prize", "payer"), Error), 8
    )
    updates = [("SADD", f"badges:{index % 100}", f"{index:01000}") for index in range(MEMBER_COUNT)]
    # A replica closes a connection whose updates it only refuses.
    with suppress(OSError):
        cluster.open_session("eu-3").execute_pipeline(updates)
    is_update_accepted = wait_until(lambda: cluster.execute_command("eu-3", "SADD", "badges:last", "ada") == 0, 8)
    return Verdict(
        is_restart_safe and is_feed_served and is_update_accepted,
        f"check-restart after the replacement: {output.splitlines()[-1]!r}; with eu-3 and eu-4 running, FEED replies "
        f"{cluster.execute_command('eu-3', 'FEED', 'prize', 'payer')!s:.100}, and SADD replies "
        f"{cluster.execute_command('eu-3', 'SADD', 'badges:last', 'ada')!s:.150}",
    )


run_checks(check_service_after_crash)

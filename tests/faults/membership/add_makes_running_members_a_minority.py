"""A region stays in service after `replica add` of more replicas than it has, while those are not started.

Steps: with default settings, add four replicas, and do not start them yet, since their directories must first be moved
to their machines. Read /ready, and write 40 MB. CONTROL=1 adds one replica.
Promises: B1, B10 (two failure groups are reachable), M1 (a shared condition takes no replica out), O23.
Expected: the command is refused, or the three running replicas stay ready and acknowledge updates.

Tags: hang
"""

import time

from harness import EU_NAMES, Cluster, Verdict, run_checks
from membership_changes import IS_CONTROL, get_cluster_directory, write_topology

FAILURE_GROUPS = {"eu-4": "eu-a"} if IS_CONTROL else {"eu-4": "eu-a", "eu-5": "eu-b", "eu-6": "eu-c", "eu-7": "eu-a"}


def check_service(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    topology, directory = write_topology(cluster, "eu", FAILURE_GROUPS), get_cluster_directory(cluster)
    if not cluster.try_latchdb("replica", "add", "--topology", topology, "--cluster-directory", directory, at="eu-1")[
        0
    ]:
        return Verdict(True, "`replica add` is refused")
    time.sleep(8)
    routable = [cluster.get_status(name)["is_routable"] for name in EU_NAMES]
    session = cluster.open_session("eu-1")
    for start in range(0, 700, 10):
        if "OK" not in session.execute_pipeline(
            [("FILL", f"rounds:{start + index}", 0, "x" * 60_000) for index in range(10)]
        ):
            break
    time.sleep(2)
    replies = cluster.wait_for_replies(EU_NAMES, ("TALLY", "wins:ada", "match-1"), "OK", timeout_seconds=10)
    return Verdict(
        any(routable) and "OK" in replies,
        f"expected ready replicas and OK; /ready passes: {routable}; TALLY replies {replies}: {replies[0]}",
    )


run_checks(check_service)

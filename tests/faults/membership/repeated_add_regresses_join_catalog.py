"""A repeated `replica add` at a cut-off replica keeps the later members in `join-catalog.bin`.

Steps: add and start eu-4. Cut eu-3 off, and add eu-5 at eu-1. Repeat the addition of eu-4 at eu-3, heal, and start eu-5.
CONTROL=1 omits the repetition.
Promise: O2 (every `replica` action is safe to repeat).
Expected: eu-5 starts, and becomes ready.

Tags: promise
"""

import time

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas, get_cluster_directory, list_member_names


def check_repetition(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    add_replicas(cluster, "eu-1", "eu", {"eu-4": "eu-a"})
    require_equal(
        wait_until(lambda: "eu-4" in list_member_names(cluster, "eu-3"), 10), True, "eu-4 as a member at eu-3"
    )
    cluster.start_replicas("eu-4")
    cluster.require_readiness("eu-4")
    cluster.run_action("partition", "eu-3", "eu-1,eu-2,eu-4")
    time.sleep(3)
    add_replicas(cluster, "eu-1", "eu", {"eu-5": "eu-c"})
    if not IS_CONTROL:
        options = ("--topology", "eu-4.toml", "--cluster-directory", get_cluster_directory(cluster))
        cluster.try_latchdb("replica", "add", *options, "--timeout-seconds", 5, at="eu-3")
    cluster.run_action("heal")
    cluster.start_replicas("eu-5")
    wait_until(lambda: cluster.are_ready("eu-5") or cluster.has_exited("eu-5"), 30)
    is_ready = cluster.are_ready("eu-5")
    outcome = "it did" if is_ready else (cluster.directory / "eu-5.log").read_text().strip().rsplit(": ", 1)[-1]
    return Verdict(is_ready, f"expected eu-5 to become ready: {outcome}")


run_checks(check_repetition)

"""In wire version 7, release 0.5.0 can start a replica of a region that the new `replica add` has added.

Steps: start a cluster with release 0.5.0, whose path is in LATCHDB_0_5_0. Add region us with the new command line, and
start its replicas with 0.5.0. CONTROL=1 runs `replica add` with 0.5.0.
Promise: O21. Any release that supports the active wire version can run in the cluster, in any mix.
Expected: the replicas of us become ready.

Tags: promise
"""

import os
from pathlib import Path

import harness
from harness import US_NAMES, Cluster, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas

NEW_BINARY, OLD_BINARY = harness.BINARY, Path(os.environ["LATCHDB_0_5_0"])


def check_start(cluster: Cluster) -> Verdict:
    harness.BINARY = OLD_BINARY
    cluster.start_regions("eu")
    harness.BINARY = OLD_BINARY if IS_CONTROL else NEW_BINARY
    add_replicas(cluster, "eu-1", "us", {"us-1": "us-a", "us-2": "us-b", "us-3": "us-c"})
    harness.BINARY = OLD_BINARY
    cluster.start_replicas(*US_NAMES)
    wait_until(lambda: cluster.are_ready(*US_NAMES) or cluster.has_exited("us-1"), 60)
    output = (cluster.directory / "us-1.log").read_text()
    is_ready = cluster.are_ready(*US_NAMES)
    return Verdict(is_ready, "us is ready" if is_ready else f"us is not ready, and us-1 has logged {output[-300:]!r}")


run_checks(check_start)

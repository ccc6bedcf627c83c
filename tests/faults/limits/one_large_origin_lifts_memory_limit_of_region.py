"""Replicas at their memory limit keep refusing growth after one replica of their region has got a greater limit.

Steps: in a region of seven with a `memory_limit_bytes` of 16 MiB, add set members until all replicas refuse them. Restart
eu-3 with 256 MiB, which is the first step of the remedy in docs/operations.md#memory. For 10 s, send new members only to the other six.
CONTROL=1: eu-3 restarts with the same limit.
Promises: R1, and docs/operations.md#memory.
Expected: the six stay below 120% of their limit.

Tags: promise
"""

import time

from convergence import IS_CONTROL, build_options
from harness import Cluster, Verdict, run_checks
from memory_limits import add_members, get_memory_percent, restart_with_memory_limit
from overload_support import start_regions_with_learner

SMALL_LIMIT_BYTES, LARGE_LIMIT_BYTES = 16 << 20, 256 << 20
LOAD_SECONDS, MAX_PERCENT = 10, 120


def check_memory_limit(cluster: Cluster) -> Verdict:
    start_regions_with_learner(cluster, "eu", "--no-proxy", *build_options({"memory_limit_bytes": SMALL_LIMIT_BYTES}))
    small_names = [name for name in cluster.replicas if name != "eu-3"]
    while min(get_memory_percent(cluster, name) for name in cluster.replicas) < 90:
        add_members(cluster, "eu-2")
        time.sleep(0.02)
    restart_with_memory_limit(cluster, "eu-3", SMALL_LIMIT_BYTES if IS_CONTROL else LARGE_LIMIT_BYTES)
    deadline, acknowledged_count = time.monotonic() + LOAD_SECONDS, 0
    while time.monotonic() < deadline:
        acknowledged_count += sum(add_members(cluster, name) for name in small_names)
        time.sleep(0.1)
    percents = [get_memory_percent(cluster, name) for name in small_names]
    summary = (
        f"the six full replicas acknowledged {acknowledged_count} new members, and have {percents}% of their "
        f"memory_limit_bytes, expected under {MAX_PERCENT}%"
    )
    return Verdict(max(percents) < MAX_PERCENT, summary)


run_checks(check_memory_limit)

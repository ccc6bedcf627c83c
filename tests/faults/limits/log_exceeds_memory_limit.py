"""The untruncated log, which is also in memory, stays within what the store leaves of the memory limit.

Steps: with memory_limit_bytes = 48 MiB and the default log limit, write 80 MB of rising scores to a few members, at
4 MB/s. With CONTROL=1, a checkpoint starts every second anyway.
Promise: docs/operations.md#memory. Expected: no log reaches the memory limit.

Tags: promise
"""

import os
import time

from convergence import build_options, write_with_retries
from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, run_checks

MEMORY_LIMIT_BYTES, STEP_COUNT, STEP_SECONDS = 48 << 20, 200, 0.1
MEMBERS = [os.urandom(1000) for _ in range(400)]
SETTINGS = {"memory_limit_bytes": MEMORY_LIMIT_BYTES, "log_segment_bytes": 1 << 20}


def check_log_size(cluster: Cluster) -> Verdict:
    settings = SETTINGS | ({"checkpoint_interval_ms": 500} if IS_CONTROL else {})
    cluster.start_regions("eu", *build_options(settings), schema='keyspaces.board.type = "map(max)"')
    connection, peak_bytes = cluster.open_session("eu-1"), 0
    for score in range(STEP_COUNT):
        deadline = time.monotonic() + STEP_SECONDS
        write_with_retries(connection, [("MAX", "board:season", score, "AT", member) for member in MEMBERS])
        peak_bytes = max(peak_bytes, *(cluster.get_status(name)["log_bytes"] for name in EU_NAMES))
        time.sleep(max(0, deadline - time.monotonic()))
    summary = f"the largest log reached {peak_bytes} bytes, expected less than {MEMORY_LIMIT_BYTES}"
    return Verdict(peak_bytes < MEMORY_LIMIT_BYTES, summary)


run_checks(check_log_size)

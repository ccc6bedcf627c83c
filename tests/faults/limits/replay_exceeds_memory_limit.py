"""A replica that replays its backlog waits for eviction, and stays near its memory limit.

Steps: with memory_limit_bytes = 16 MiB, stop eu-3 and close 40,000 rounds of 1 KB, which the others evict and keep in
their logs. Start eu-3, and sample the size of its store until it is ready. With CONTROL=1, there are 8,000 rounds.
Promises: R1, R3.
Expected: eu-3 catches up without a state delta, and its store stays below 1.5 times the limit.

Tags: crash
"""

import os
import time

from convergence import build_options, write_with_retries
from harness import Cluster, Verdict, require_equal, run_checks

KEY_COUNT = 8000 if os.environ.get("CONTROL") == "1" else 40_000
STEP_KEY_COUNT, MEMORY_LIMIT_BYTES = 500, 16 << 20
SCHEMA = '[keyspaces.rounds]\ntype = "slots(1)"\n'
SETTINGS = {"memory_limit_bytes": MEMORY_LIMIT_BYTES, "checkpoint_interval_ms": 3_600_000}


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options(SETTINGS), schema=SCHEMA)
    cluster.kill_replicas("eu-3")
    connection = cluster.open_session("eu-1")
    for start in range(0, KEY_COUNT, STEP_KEY_COUNT):
        indexes = range(start, start + STEP_KEY_COUNT)
        write_with_retries(connection, [("FILL", f"rounds:{index}", 0, "v" * 1000) for index in indexes])
    cluster.start_replicas("eu-3")
    peak_bytes, status, deadline = 0, {}, time.monotonic() + 30
    while not status.get("is_ready") and time.monotonic() < deadline:
        status = cluster.get_status("eu-3")
        peak_bytes = max(peak_bytes, status.get("memory_bytes", 0))
    has_delta = "installed a state delta" in (cluster.directory / "eu-3.log").read_text()
    require_equal(has_delta, False, "installation of a state delta")
    summary = (
        f"the store of eu-3 reached {peak_bytes} bytes under a limit of {MEMORY_LIMIT_BYTES}, and has "
        f"{status.get('key_count')} keys, expected {KEY_COUNT}"
    )
    return Verdict(peak_bytes < 1.5 * MEMORY_LIMIT_BYTES and status.get("key_count") == KEY_COUNT, summary)


run_checks(check_replay)

"""A start that applies its `remote-N` files stays near its memory limit.

Steps: two regions of six, with memory_limit_bytes = 8 MiB. Increment and seal counters in us, which every replica
evicts, until eu-4 has 1.8 MB in its `remote-N` files. Kill and start eu-4, and sample the size of its store until it is
ready. With CONTROL=1, those files are deleted before the start.
Promises: R1, R3.
Expected: the store of eu-4 stays below 1.5 times the limit.

Tags: crash
"""

import time
from pathlib import Path

from convergence import IS_CONTROL, build_options, write_with_retries
from fault_steps import get_data_directory
from harness import Cluster, Verdict, require_equal, run_checks

STEP_KEY_COUNT, MEMORY_LIMIT_BYTES, REMOTE_LOG_BYTES = 5000, 8 << 20, 1_800_000
SCHEMA = '[keyspaces]\nshots = { type = "counter", sealable = true }\n'
SETTINGS = {"memory_limit_bytes": MEMORY_LIMIT_BYTES, "checkpoint_interval_ms": 3_600_000}


def list_remote_files(cluster: Cluster) -> list[Path]:
    return list(get_data_directory(cluster, "eu-4").glob("remote-*"))


def measure_remote_files(cluster: Cluster) -> int:
    """Returns 0 if a checkpoint has just deleted a file."""
    try:
        return sum(path.stat().st_size for path in list_remote_files(cluster))
    except FileNotFoundError:
        return 0


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--no-proxy", *build_options(SETTINGS), schema=SCHEMA, replica_count=6)
    connection, key_count, deadline = cluster.open_session("us-1"), 0, time.monotonic() + 70
    writer_id = connection.execute_command("WRITER")
    while measure_remote_files(cluster) < REMOTE_LOG_BYTES:
        require_equal(time.monotonic() < deadline, True, f"{REMOTE_LOG_BYTES} bytes of remote files within 70 s")
        indexes = range(key_count, key_count + STEP_KEY_COUNT)
        increments = [("INCRBY", f"shots:{index}", 1, "DOT", writer_id, index + 1) for index in indexes]
        write_with_retries(connection, increments)
        write_with_retries(connection, [("SEAL", f"shots:{index}") for index in indexes])
        key_count += STEP_KEY_COUNT
    initial_bytes = cluster.get_status("eu-4")["memory_bytes"]
    cluster.kill_replicas("eu-4")
    for path in list_remote_files(cluster) if IS_CONTROL else []:
        path.unlink()
    cluster.start_replicas("eu-4")
    peak_bytes, status, deadline = 0, {}, time.monotonic() + 15
    while not status.get("is_ready") and time.monotonic() < deadline:
        status = cluster.get_status("eu-4")
        peak_bytes = max(peak_bytes, status.get("memory_bytes", 0))
    require_equal(peak_bytes > 0, True, "status of eu-4 within 15 s")
    summary = (
        f"the store of eu-4 had {initial_bytes} bytes before its restart, and reached {peak_bytes} after it, under a "
        f"limit of {MEMORY_LIMIT_BYTES}"
    )
    return Verdict(peak_bytes < 1.5 * MEMORY_LIMIT_BYTES, summary)


run_checks(check_replay)

"""A replica with an empty disk evicts final keys with counters while it installs them.

Steps: a region with a memory limit of 16 MiB has 160 MB of final `map(counter)` boards in cold files. eu-3 returns with
an empty disk. The script samples the size of its store until it is ready.
Promises: G9 (a replica with an empty disk repairs itself), docs/operations.md#cold-data ("A delta that would take the
store past 88% of the limit is installed only as fast as data is evicted"), and docs/architecture.md#cold-data ("A
receiver queues `inbox_bytes` of one state delta").
Expected: the store stays below three times the limit.
With CONTROL=1, the boards are of type `map(max)`.

Tags: crash
"""

import os
import re
import time

from convergence import build_options, write_with_retries
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
MEMORY_LIMIT_BYTES, BOARD_COUNT, MEMBER_COUNT, MEMBER_BYTES = 16 << 20, 1600, 100, 1000
SCHEMA = f'[keyspaces]\nboard = {{ type = "map({"max" if IS_CONTROL else "counter"})", sealable = true }}\n'
SETTINGS = {
    "memory_limit_bytes": MEMORY_LIMIT_BYTES,
    "checkpoint_interval_ms": 1000,
    "replication.inbox_bytes": 8 << 20,
    "replication.cache_bytes_per_region": 1 << 20,
}


def write_final_boards(cluster: Cluster) -> None:
    connection = cluster.open_session("eu-1")
    writer_id = connection.execute_command("WRITER")
    for first_index in range(0, BOARD_COUNT, 5):
        indexes, updates = range(first_index, first_index + 5), []
        for index in indexes:
            for sequence in range(index * MEMBER_COUNT + 1, (index + 1) * MEMBER_COUNT + 1):
                options = () if IS_CONTROL else ("DOT", writer_id, sequence)
                member = os.urandom(MEMBER_BYTES)
                updates.append(("MAX" if IS_CONTROL else "INCRBY", f"board:{index}", 1, *options, "AT", member))
        write_with_retries(connection, updates)
        write_with_retries(connection, [("SEAL", f"board:{index}") for index in indexes])


def check_repair(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *build_options(SETTINGS), schema=SCHEMA)
    write_final_boards(cluster)
    is_evicted = wait_until(lambda: cluster.get_status("eu-1")["memory_bytes"] < MEMORY_LIMIT_BYTES, 20)
    require_equal(is_evicted, True, "eviction at eu-1")
    time.sleep(4)
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.start_replicas("eu-3")
    peak_bytes, deadline = 0, time.monotonic() + 50
    while True:
        status = cluster.get_status("eu-3")
        peak_bytes = max(peak_bytes, status.get("memory_bytes", 0))
        if status.get("is_ready") or time.monotonic() > deadline:
            break
        time.sleep(0.01)
    log = (cluster.directory / "eu-3.log").read_text()
    require_equal("installed a state delta" in log, True, "installation of a state delta")
    queued_bytes = max(map(int, re.findall(r"queued_bytes=(\d+)", log)))
    summary = (
        f"the store of eu-3 reached {peak_bytes} bytes, after a queue of {queued_bytes} bytes; "
        f"expected less than 3 times memory_limit_bytes {MEMORY_LIMIT_BYTES}"
    )
    return Verdict(peak_bytes < 3 * MEMORY_LIMIT_BYTES, summary)


run_checks(check_repair)

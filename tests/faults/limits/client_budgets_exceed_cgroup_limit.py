"""With default settings, slow readers do not take the memory of a replica beyond the limit of its cgroup.

Steps: start a region in a mocked cgroup with `memory.max` at 1 GiB, and seal a board of 10,000 players. 200 clients each
pipeline 100 `FINAL` queries for it, and pause for 20 s before they read. CONTROL=1 has 2 clients.
The second check has 512 MiB.
Promise: R7, docs/operations.md ("The rest is for the untruncated log, caches, state deltas and connections").
Expected: the peak of resident anonymous memory is below `memory.max`, at which the kernel would kill the process.

Tags: crash
"""

import time
from functools import partial
from pathlib import Path

from harness import Cluster, Verdict, require_equal, run_checks
from mock_environment import IS_CONTROL, enable_mocks, write_cgroup_files

CLIENT_COUNT = 2 if IS_CONTROL else 200
PLAYER_COUNT, QUERY_COUNT, PAUSE_SECONDS = 10_000, 100, 20


def read_anonymous_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) << 10


def check_peak_memory(cluster: Cluster, cgroup_bytes: int) -> Verdict:
    write_cgroup_files(enable_mocks(cluster), {"memory.max": cgroup_bytes})
    cluster.start_regions("eu")
    require_equal(cluster.get_metric("eu-1", "latchdb_store_memory_limit_bytes"), cgroup_bytes // 2, "the store limit")
    cluster.write_updates("eu-1", *(("MAX", "board:1", index, "AT", f"{index:036}") for index in range(PLAYER_COUNT)))
    cluster.write_updates("eu-1", ("SEAL", "board:1"))
    cluster.require_replies(["eu-1"], ("RANK", "board:1", f"{0:036}"), [PLAYER_COUNT, 0])
    connections = [cluster.open_session("eu-1") for _ in range(CLIENT_COUNT)]
    for connection in connections:
        connection.send_commands([("FINAL", "board:1", "COUNT", PLAYER_COUNT)] * QUERY_COUNT)
    peak_bytes, deadline = 0, time.monotonic() + PAUSE_SECONDS
    while time.monotonic() < deadline:
        peak_bytes = max(peak_bytes, read_anonymous_bytes(cluster.replicas["eu-1"]["pid"]))
        time.sleep(0.05)
    store_bytes = int(cluster.get_metric("eu-1", "latchdb_store_memory_bytes"))
    return Verdict(
        peak_bytes < cgroup_bytes,
        f"expected under {cgroup_bytes >> 20} MiB, got {peak_bytes >> 20} MiB with a store of {store_bytes >> 10} KiB",
    )


run_checks(*(partial(check_peak_memory, cgroup_bytes=mebibytes << 20) for mebibytes in (1024, 512)))

"""A repair continues while its source needs over 4 s to read a cold file whose records are all superseded.

Steps: 3,000 tallies of 1,000 events move to cold files. Each gets more events and is evicted again, which
supersedes every record of a large file. Reads are then limited to 2 MB/s for each thread, in place of a larger store.
eu-3 returns with an empty disk. The limit ends 20 s later.
Promises: G9 (a replica with an empty disk repairs itself) and G2.
Expected: eu-3 becomes ready within 40 s, and restarts no download and no share.
With CONTROL=1, the tallies get no further events.

Tags: hang
"""

import os
import subprocess
import time
from pathlib import Path

from convergence import build_options
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
KEY_COUNT, KEYS_PER_REQUEST, OBSERVATION_SECONDS = 3000, 10, 40
# Longer than the read of the superseded file. Reading all files at that rate would take a minute.
SLOW_READ_SECONDS = 20
SCHEMA = '[keyspaces]\nwins = { type = "tally" }\n'
SETTINGS = {
    "eviction_threshold_bytes": 1000,
    "checkpoint_interval_ms": 1000,
    "replication.cache_bytes_per_region": 1 << 16,
    "replication.state_delta_threshold_bytes": 1 << 20,
}
# The version, the request ID and the kind of a `BATCH` of updates.
BATCH_HEADER = b"\x01\x01\x00"
# Limits `pread64` to 2 bytes a microsecond while the file FLAG_PATH exists.
SHIM_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    if (size > 1000 && access(FLAG_PATH, F_OK) == 0) usleep(size / 2);
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
"""


def enable_read_shim(cluster: Cluster) -> None:
    source_path, library_path = cluster.write_file("read_shim.c", SHIM_SOURCE), cluster.directory / "read_shim.so"
    definition = f'-DFLAG_PATH="{cluster.directory}/slow_reads"'
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", definition, "-o", library_path, source_path], check=True)
    cluster.environment["LD_PRELOAD"] = str(library_path)


def write_tallies(cluster: Cluster, event_ids: range) -> None:
    """Gives every key the events `event_ids`, which follow its earlier ones, and waits for their eviction."""
    connection = cluster.open_session("eu-1")
    template = b"".join(b"\x00\x09wins:NAME\x04%04d\x01" % event_id for event_id in event_ids)
    for first_index in range(0, KEY_COUNT, KEYS_PER_REQUEST):
        names = [b"%04d" % index for index in range(first_index, first_index + KEYS_PER_REQUEST)]
        payload = BATCH_HEADER + b"".join(template.replace(b"NAME", name) for name in names)
        queries = [("ATLEAST", b"wins:" + name, event_ids.stop) for name in names]

        def send_request() -> bool:
            connection.execute_command("BATCH", payload)
            return set(connection.execute_pipeline(queries)) == {1}

        require_equal(wait_until(send_request, 30), True, "acknowledgement of the tallies")
    time.sleep(3)


def list_large_files(cluster: Cluster) -> set[Path]:
    """Returns the cold files of the two sources that take over 8 s to read."""
    paths = [path for name in EU_NAMES[:2] for path in (cluster.get_directory(name) / "data").glob("cold*")]
    return {path for path in paths if path.exists() and path.stat().st_size > 16_000_000}


def supersede_largest_files(cluster: Cluster) -> None:
    """Rewrites every key, until a large file of each source has outlasted that without a merge."""
    for first_id in range(1000, 1100, 20):
        old_paths = list_large_files(cluster)
        write_tallies(cluster, range(first_id, first_id + 20))
        if len({path.parent for path in old_paths & list_large_files(cluster)}) == 2:
            return
    raise RuntimeError("merges have replaced the large cold files in each of 5 iterations")


def count_restarts(cluster: Cluster) -> int:
    log = (cluster.directory / "eu-3.log").read_text()
    return log.count("had_offer=true") + log.count("replacing a share")


def check_repair(cluster: Cluster) -> Verdict:
    enable_read_shim(cluster)
    cluster.start_regions("eu", *build_options(SETTINGS), schema=SCHEMA)
    write_tallies(cluster, range(1000))
    if not IS_CONTROL:
        supersede_largest_files(cluster)
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.write_file("slow_reads", "")
    cluster.start_replicas("eu-3")
    started_at = time.monotonic()
    wait_until(lambda: cluster.are_ready("eu-3"), SLOW_READ_SECONDS)
    (cluster.directory / "slow_reads").unlink()
    is_ready = wait_until(lambda: cluster.are_ready("eu-3"), started_at + OBSERVATION_SECONDS - time.monotonic())
    restart_count = count_restarts(cluster)
    summary = (
        f"after {time.monotonic() - started_at:.0f} s, eu-3 has is_ready={is_ready} and "
        f"{cluster.get_status('eu-3')['key_count']} of {KEY_COUNT} keys, and has restarted {restart_count} downloads"
    )
    return Verdict(is_ready and restart_count == 0, summary)


run_checks(check_repair)

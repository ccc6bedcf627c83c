"""Sealed seasons that exceed the memory limit keep their answers through a repair and a restore, within that limit.

Steps: with memory_limit_bytes = 16 MiB, write and seal 8 keyspaces of 6 MB, alternately of `set` and `map(counter)`.
Restart eu-3 with an empty disk. Take a backup, and restore it under the same limit.
Promises: R1, R3, G9.
Expected: every replica has the same digest and final values, and no store reaches twice the limit.

Tags: promise, no_control
"""

import json
import time

from convergence import build_options, write_with_retries
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

MEMORY_LIMIT_BYTES, SEASON_COUNT, KEY_COUNT, STEP_KEY_COUNT = 16 << 20, 8, 6000, 500
MEMBER = "m" * 1000
SCHEMA = "".join(
    f'keyspaces.season_{season}.type = "{"map(counter)" if season % 2 else "set"}"\n' for season in range(SEASON_COUNT)
)
SETTINGS = {
    "memory_limit_bytes": MEMORY_LIMIT_BYTES,
    "checkpoint_interval_ms": 500,
    "replication.cache_bytes_per_region": 1 << 20,
}


def write_seasons(cluster: Cluster) -> None:
    connection = cluster.open_session("eu-1")
    writer_id, sequences = connection.execute_command("WRITER"), iter(range(1, 1 << 32))
    for season in range(SEASON_COUNT):
        for start in range(0, KEY_COUNT, STEP_KEY_COUNT):
            updates = [
                ("INCRBY", f"season_{season}:{index}", index + 1, "DOT", writer_id, next(sequences), "AT", MEMBER)
                if season % 2
                else ("SADD", f"season_{season}:{index}", MEMBER)
                for index in range(start, start + STEP_KEY_COUNT)
            ]
            write_with_retries(connection, updates)
        cluster.run_latchdb("schema", "seal", f"season_{season}", "--yes", at="eu-1")


def measure_start(cluster: Cluster, name: str) -> int:
    """Returns the greatest size of the store of replica `name` until it is ready."""
    peak_bytes, status, deadline = 0, {}, time.monotonic() + 60
    while not status.get("is_ready") and time.monotonic() < deadline:
        status = cluster.get_status(name)
        peak_bytes = max(peak_bytes, status.get("memory_bytes", 0))
        time.sleep(0.005)
    cluster.require_readiness(name)
    return peak_bytes


def read_digest(cluster: Cluster, name: str) -> str:
    """Also requires the final values of some keys of each season."""
    for season in range(SEASON_COUNT):
        for index in range(0, KEY_COUNT, 997):
            key = f"season_{season}:{index}"
            query, expected = (("FINAL", key, "AT", MEMBER), index + 1) if season % 2 else (("FINAL", key), [MEMBER])
            cluster.require_replies([name], query, expected)
    return json.loads(cluster.run_latchdb("status", "--json", at=name))["digest"]


def check_seasons(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *build_options(SETTINGS), schema=SCHEMA)
    write_seasons(cluster)
    digests = [read_digest(cluster, name) for name in EU_NAMES]
    require_equal(wait_until(lambda: cluster.get_status("eu-1")["cold_key_count"] > 0, 20), True, "eviction")
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.start_replicas("eu-3")
    peak_sizes = [measure_start(cluster, "eu-3")]
    digests.append(read_digest(cluster, "eu-3"))

    cluster.run_latchdb("backup", "seasons.backup", at="eu-1")
    cluster.restore_backup("seasons.backup", *EU_NAMES)
    for name in EU_NAMES:
        with cluster.replicas[name]["config_file"].open("a") as config_file:
            config_file.write(f"\n[settings]\nmemory_limit_bytes = {MEMORY_LIMIT_BYTES}\n")
    cluster.start_replicas(*EU_NAMES)
    peak_sizes += [measure_start(cluster, name) for name in EU_NAMES]
    digests += [read_digest(cluster, name) for name in EU_NAMES]
    summary = (
        f"the stores reached {peak_sizes} bytes, expected less than {2 * MEMORY_LIMIT_BYTES}; "
        f"there are {len(set(digests))} different digests, expected 1"
    )
    return Verdict(max(peak_sizes) < 2 * MEMORY_LIMIT_BYTES and len(set(digests)) == 1, summary)


run_checks(check_seasons)

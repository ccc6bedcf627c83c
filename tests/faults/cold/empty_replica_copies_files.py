"""An empty replica copies the cold files of a peer as they are, also if it is killed on the way.

Steps: move 40 MB of rounds to cold files, and count a win and an increment. Empty the disk of eu-3, start it, and kill it once
it has staged a file. Write more rounds, and start it again. With CONTROL=1, it is not killed.
Promise: R4.
Expected: it becomes ready in that process, without a state delta of the old rounds or a staged file, and all digests are equal.

Tags: promise
"""

import time

from convergence import build_options, fill_rounds, increment_counter, measure_convergence
from fault_steps import IS_CONTROL, get_data_directory
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = 'keyspaces = { rounds.type = "slots(1)", shots.type = "counter", wins.type = "tally" }'
NAMES = ["eu-1", "eu-2", "eu-3"]
ROUND_COUNT, VALUE_BYTES = 10_000, 4_000
SETTINGS = {
    "eviction_threshold_bytes": 0,
    "file_copy_threshold_bytes": 1 << 20,
    "checkpoint_interval_ms": 1000,
    "log_segment_bytes": 1 << 20,
    "replication.cache_bytes_per_region": 1 << 20,
    "replication.state_delta_threshold_bytes": 1 << 20,
}


def check_copy(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options(SETTINGS), schema=SCHEMA)
    fill_rounds(cluster, "eu-1", ROUND_COUNT * VALUE_BYTES, VALUE_BYTES)
    is_cold = wait_until(lambda: all(cluster.get_status(name)["cold_key_count"] == ROUND_COUNT for name in NAMES), 60)
    require_equal(is_cold, True, "eviction of every round")
    increment_counter(cluster, "eu-1")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
    counts = {name: cluster.get_counter(name, "checkpoints") for name in NAMES[:2]}

    def has_later_checkpoints() -> bool:
        cluster.execute_command("eu-1", "TALLY", "wins:bob", time.time_ns())
        is_truncated = all(cluster.get_status(name)["log_bytes"] < 8 << 20 for name in counts)
        return is_truncated and all(
            cluster.get_counter(name, "checkpoints") >= count + 2 for name, count in counts.items()
        )

    require_equal(
        wait_until(has_later_checkpoints, 60), True, "checkpoints that name the cold files and replace the logs"
    )
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    directory = get_data_directory(cluster, "eu-3")
    cluster.start_replicas("eu-3")
    if not IS_CONTROL:
        deadline = time.monotonic() + 30
        while not any(directory.glob("copy.*")) and not any(directory.glob("cold-*")) and time.monotonic() < deadline:
            time.sleep(0.001)
        cluster.kill_replicas("eu-3")
        fill_rounds(cluster, "eu-1", 100 * VALUE_BYTES, VALUE_BYTES, "late")
        cluster.start_replicas("eu-3")
    is_ready = wait_until(lambda: cluster.are_ready("eu-3") and not any(directory.glob("copy.*")), 60)
    if cluster.has_exited("eu-3"):
        return Verdict(False, "the process of eu-3 has exited")
    seconds = measure_convergence(cluster, NAMES, time.monotonic(), 30)
    delta_bytes, max_bytes = cluster.get_counter("eu-3", "state_delta_bytes"), ROUND_COUNT * VALUE_BYTES // 4
    summary = (
        f"ready without staged files: {is_ready}; {delta_bytes} bytes of state deltas, expected under {max_bytes}; "
        f"equal digests after {seconds} s, expected within 30"
    )
    return Verdict(is_ready and delta_bytes < max_bytes and seconds < 30, summary)


run_checks(check_copy)

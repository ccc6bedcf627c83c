"""An empty replica copies the cold files of a peer as they are, also if it is killed on the way.

Steps: move 40 MB of rounds to cold files, and count a win and an increment. Empty the disk of eu-3, start it, and kill it once
it has staged a file. Write more rounds, and start it again. With CONTROL=1, it is not killed.
Promise: R4.
Expected: it becomes ready in that process, without a state delta of the old rounds or a staged file, and all digests are equal.

Tags: promise
"""

import time

from convergence import fill_rounds, measure_convergence
from fault_steps import IS_CONTROL, get_data_directory
from file_copy_support import NAMES, ROUND_COUNT, VALUE_BYTES, start_cold_region
from harness import Cluster, Verdict, run_checks, wait_until


def check_copy(cluster: Cluster) -> Verdict:
    start_cold_region(cluster)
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

"""A region that crashes while it saves a state delta serves its sessions, although the source's region is cut off again.

Steps: cut eu from us, and write enough in us for a state delta. Heal the cut while us takes updates. The syncs of eu take
200 ms. Kill eu as soon as one of its `remote-delta-N` files is complete, cut it off again, and start it. At each replica of
eu, start a new session, write a key, and query it. With CONTROL=1, eu is killed 3 s later.
Promise: G14. While a region is cut off, updates and thresholds continue.
Expected: within 8 s, each replica of eu answers the threshold of a new session.

Tags: hang
"""

import os
import signal
import threading
import time
from pathlib import Path

from convergence import build_options, fill_rounds, query_own_update
from fault_steps import IS_CONTROL, get_data_directory, heal_without_bytes_in_flight, wait_until_serving
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from known_core_support import CONNECTION_RESET_SECONDS, STATE_DELTA_SETTINGS

MAX_COMMIT_BYTES = 1 << 16


def write_scores(cluster: Cluster, name: str, stop_event: threading.Event) -> None:
    session, score = cluster.open_session(name), 0
    while not stop_event.is_set():
        score += 1
        session.execute_command("MAX", f"board:{name}", score, "AT", "ada")


def is_delta_complete(path: Path) -> bool:
    """A complete file ends with the offset of its last record."""
    contents = path.read_bytes()
    offset = int.from_bytes(contents[-8:], "little")
    return 0 < offset < len(contents) < offset + MAX_COMMIT_BYTES


def wait_for_complete_delta(cluster: Cluster) -> None:
    directories = [get_data_directory(cluster, name) for name in EU_NAMES]
    deadline = time.monotonic() + 5
    while not any(is_delta_complete(path) for directory in directories for path in directory.glob("remote-delta-*")):
        require_equal(time.monotonic() < deadline, True, "a complete state delta within 5 s")
        time.sleep(0.005)


def check_sessions(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu,us", "--round-trip-ms", 100, *build_options(STATE_DELTA_SETTINGS))
    cluster.run_action("partition", "eu", "us")
    fill_rounds(cluster, "us-1", 2 << 20, 2000)
    time.sleep(CONNECTION_RESET_SECONDS)
    for name in EU_NAMES:
        cluster.set_sync_faults(name, delay_ms=200)
    stop_event = threading.Event()
    writers = [
        threading.Thread(target=write_scores, args=(cluster, name, stop_event), daemon=True) for name in US_NAMES
    ]
    for writer in writers:
        writer.start()
    cluster.run_action("heal")
    wait_for_complete_delta(cluster)
    time.sleep(3 if IS_CONTROL else 0)
    # `latchdb cluster kill` alone may take longer than a sync.
    for name in EU_NAMES:
        os.kill(cluster.replicas[name]["pid"], signal.SIGSTOP)
    cluster.kill_replicas(*EU_NAMES)
    stop_event.set()
    for name in EU_NAMES:
        cluster.set_sync_faults(name)
    heal_without_bytes_in_flight(cluster, EU_NAMES, US_NAMES)
    cluster.start_replicas(*EU_NAMES)
    require_equal(wait_until_serving(cluster, EU_NAMES), True, "start of eu")
    holds = wait_until(lambda: all(query_own_update(cluster, name) == 1 for name in EU_NAMES), 8)
    replies = [query_own_update(cluster, name) for name in EU_NAMES]
    return Verdict(holds, f"during the second cut, new sessions got {replies} for their own updates; expected 1")


run_checks(check_sessions)

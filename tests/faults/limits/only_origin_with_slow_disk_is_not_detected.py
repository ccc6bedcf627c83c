"""A slow disk is detected at the only replica of a region that has free memory.

Steps: fill a region of three to its `memory_limit_bytes` of 16 MiB. Restart eu-3 with 256 MiB, which is the first step of the
remedy in docs/operations.md#memory. After 4 s, make each sync of eu-3 take 400 ms. After 6 s, send eu-1 five results.
CONTROL=1: eu-3 restarts with the same limit.
Promises: M5 (`slow_disk`), and docs/architecture.md: an origin with a much slower disk becomes a learner.
Expected: eu-3 has the alarm `slow_disk`, and the median update takes under 0.2 s.

Tags: promise
"""

import statistics
import time

from convergence import IS_CONTROL, build_options
from fault_steps import list_alarms
from harness import EU_NAMES, Cluster, Verdict, run_checks
from memory_limits import add_members, get_memory_percent, restart_with_memory_limit

SMALL_LIMIT_BYTES, LARGE_LIMIT_BYTES = 16 << 20, 256 << 20
SYNC_DELAY_MS, UPDATE_COUNT, MAX_SECONDS = 400, 5, 0.2


def check_slow_disk(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", "--no-proxy", *build_options({"memory_limit_bytes": SMALL_LIMIT_BYTES}))
    while min(get_memory_percent(cluster, name) for name in EU_NAMES) < 90:
        add_members(cluster, "eu-2")
        time.sleep(0.02)
    restart_with_memory_limit(cluster, "eu-3", SMALL_LIMIT_BYTES if IS_CONTROL else LARGE_LIMIT_BYTES)
    time.sleep(4)
    cluster.set_sync_faults("eu-3", delay_ms=SYNC_DELAY_MS)
    cluster.execute_command("eu-1", "FILL", "rounds:first", 0, "ada")
    time.sleep(6)
    replies, durations = [], []
    for index in range(UPDATE_COUNT):
        started_at = time.monotonic()
        replies.append(str(cluster.execute_command("eu-1", "FILL", f"rounds:{index}", 0, "ada")))
        durations.append(time.monotonic() - started_at)
    has_alarm, median_seconds = "syncs of the log" in str(list_alarms(cluster, ["eu-3"])), statistics.median(durations)
    summary = (
        f"eu-3 {'has' if has_alarm else 'lacks'} the alarm slow_disk, and the replies {set(replies)} took a median of "
        f"{median_seconds:.2f} s, expected the alarm and under {MAX_SECONDS} s"
    )
    return Verdict(has_alarm and median_seconds < MAX_SECONDS, summary)


run_checks(check_slow_disk)

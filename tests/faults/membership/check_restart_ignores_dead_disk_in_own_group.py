"""`check-restart` waits for the repair of a dead disk in the failure group of the replica that it is sent to.

Steps: of six replicas, eu-4 acknowledges 100 wins. Follow docs/runbook.md#dead-disk for eu-4: stop it, empty `data/`,
start it, and run `check-restart` at eu-1, which is the LATCHDB_ADDRESS of docs/operations.md. The process of eu-4 takes
4 s to start. As soon as the command succeeds, all replicas are killed, and the mirror of eu-4 loses its disk.
CONTROL=1 sends `check-restart` to eu-4.
Promises: G21, O7.
Expected: every replica reads 100 wins, because `check-restart` passes only once every update has two copies.

Tags: loss
"""

import signal
import threading
import time

from harness import Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from membership_changes import IS_CONTROL

NAMES = tuple(f"eu-{number}" for number in range(1, 7))
MIRROR_CANDIDATES = ("eu-2", "eu-3", "eu-5", "eu-6")
START_DELAY_SECONDS = 4


def write_wins(cluster: Cluster) -> str:
    """Writes 100 wins at eu-4, and returns the mirror that has logged them."""
    previous_bytes = {name: cluster.get_counter(name, "log_bytes_written") for name in MIRROR_CANDIDATES}
    cluster.write_updates("eu-4", *build_tallies("wins:ada", 100), *build_tallies("wins:" + "x" * 900, 100))
    cluster.require_replies(NAMES, ("PROGRESS", "wins:ada"), 100)
    return max(
        MIRROR_CANDIDATES, key=lambda name: cluster.get_counter(name, "log_bytes_written") - previous_bytes[name]
    )


def check_second_disk_loss(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    have_checkpoints = wait_until(lambda: all(cluster.get_counter(name, "checkpoints") for name in NAMES), 30)
    require_equal(have_checkpoints, True, "the checkpoints that follow the first start")
    time.sleep(3)
    mirror = write_wins(cluster)

    cluster.kill_replicas("eu-4")
    cluster.delete_data("eu-4")
    cluster.start_replicas("eu-4")
    process = cluster.processes["eu-4"]
    process.send_signal(signal.SIGSTOP)
    timer = threading.Timer(START_DELAY_SECONDS, process.send_signal, [signal.SIGCONT])
    timer.start()
    started_at, address = time.monotonic(), "eu-4" if IS_CONTROL else "eu-1"
    has_passed = wait_until(lambda: cluster.try_latchdb("replica", "check-restart", at=address)[0], 60)
    require_equal(has_passed, True, f"check-restart at {address}")
    wait_seconds = time.monotonic() - started_at
    timer.cancel()

    cluster.kill_replicas(*NAMES)
    cluster.delete_data(mirror)
    cluster.start_replicas(*NAMES)
    is_complete, summary = cluster.check_replies(NAMES, ("PROGRESS", "wins:ada"), 100)
    return Verdict(
        is_complete,
        f"check-restart passed at {address} after {wait_seconds:.1f} s; after the loss of {mirror}, {summary}",
    )


run_checks(check_second_disk_loss)

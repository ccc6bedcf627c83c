"""After an episode of slow disks has ended, seals resume within seconds of the crash of one replica.

Steps: in a region of three, make every sync take 3 s, for 15 to 30 s, and fill rounds. End the delay, and kill eu-3.
Fill a round at eu-2, and time its final value. Six clusters do that at once, since the ballots are random.
CONTROL=1 delays no sync.
Promise: G7. After a replica crashes, seals resume unaided, normally within 3 s.
Expected: the round is final within 5 s of the crash, at which time both other replicas are healthy.

Tags: promise
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
SYNC_DELAY_MS = 3000
EPISODE_SECONDS = (15, 18, 21, 24, 27, 30)
PORTS_PER_CLUSTER = 16
LIMIT_SECONDS = 5


def is_round_final(cluster: Cluster, key: str) -> bool:
    cluster.execute_command("eu-2", "FILL", key, 0, "ada")
    return cluster.execute_command("eu-2", "FINAL", key, "WAIT", 300) == ["ada"]


def measure_seal_latency(cluster: Cluster, episode_seconds: int) -> float:
    cluster.enable_sync_faults()
    cluster.start_regions("eu")
    time.sleep(1)
    require_equal(wait_until(lambda: is_round_final(cluster, "rounds:first"), 20), True, "a seal before the episode")
    for name in EU_NAMES:
        cluster.set_sync_faults(name, delay_ms=0 if IS_CONTROL else SYNC_DELAY_MS)
    episode_end = time.monotonic() + episode_seconds
    for name in EU_NAMES:
        cluster.execute_command(name, "FILL", f"rounds:{name}", 0, "ada")
    time.sleep(max(0, episode_end - time.monotonic()))
    for name in EU_NAMES:
        cluster.set_sync_faults(name)
    cluster.kill_replicas("eu-3")
    start_time = time.monotonic()
    wait_until(lambda: is_round_final(cluster, "rounds:last"), 20)
    return round(time.monotonic() - start_time, 1)


def check_seal_latencies(parent: Cluster) -> Verdict:
    def run_trial(index: int) -> float:
        cluster = Cluster(parent.directory / str(index), parent.base_port + PORTS_PER_CLUSTER * index)
        cluster.directory.mkdir()
        try:
            return measure_seal_latency(cluster, EPISODE_SECONDS[index])
        finally:
            cluster.stop_processes()

    with ThreadPoolExecutor(len(EPISODE_SECONDS)) as executor:
        latencies = list(executor.map(run_trial, range(len(EPISODE_SECONDS))))
    return Verdict(
        max(latencies) < LIMIT_SECONDS,
        f"the first seal after the crash took {latencies} s, expected under {LIMIT_SECONDS} s",
    )


run_checks(check_seal_latencies)

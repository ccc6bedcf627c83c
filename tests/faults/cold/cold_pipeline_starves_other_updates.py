"""A pipeline of updates to cold keys delays no update of another connection.

Steps: 200,000 rounds become final, and most of them move to disk. One connection sends 100,000 of their results again, in one
pipeline, as a replay of a queue does. Meanwhile, another connection sends one win at a time to a key in memory.
Promise: R3 (a cold read delays no other request).
Expected: every win is acknowledged within 0.5 s.
With CONTROL=1, the rounds stay in memory.

Tags: promise, timed
"""

import multiprocessing
import threading
import time

from convergence import build_options, write_with_retries
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Command, Connection, Error

ROUND_COUNT, REPLAYED_COUNT, CHUNK_SIZE = 200_000, 100_000, 5000
MAX_LATENCY_SECONDS = 0.5
EVICTION_THRESHOLD_BYTES = (256 if IS_CONTROL else 8) << 20
SCHEMA = """
[keyspaces]
rounds = { type = "slots(1)" }
wins = { type = "tally", triggers.prize = { at_least = 1000000, groups = ["payer"] } }
"""


def build_fills(indexes: range) -> list[Command]:
    return [("FILL", f"rounds:{index}", 0, f"player-{index}") for index in indexes]


def replay_results(address: str) -> None:
    connection, fills = Connection(address), build_fills(range(REPLAYED_COUNT))
    threading.Thread(target=connection.send_commands, args=(fills,)).start()
    for _ in fills:
        connection.read_reply()


def check_wins(cluster: Cluster) -> Verdict:
    options = build_options({"eviction_threshold_bytes": EVICTION_THRESHOLD_BYTES, "checkpoint_interval_ms": 1000})
    cluster.start_regions("eu", "--no-proxy", *options, schema=SCHEMA)
    connection = cluster.open_session("eu-1")
    for start in range(0, ROUND_COUNT, CHUNK_SIZE):
        write_with_retries(connection, build_fills(range(start, start + CHUNK_SIZE)))
    if not IS_CONTROL:
        is_evicted = wait_until(lambda: cluster.get_status("eu-1")["cold_key_count"] >= REPLAYED_COUNT, 60)
        require_equal(is_evicted, True, f"eviction of {REPLAYED_COUNT} rounds")
    time.sleep(2)
    replay = multiprocessing.Process(target=replay_results, args=(cluster.get_address("eu-1"),))
    replay.start()
    latencies, errors = [], []
    while replay.is_alive():
        start_time = time.monotonic()
        reply = connection.execute_command("TALLY", "wins:ada", f"match-{len(latencies)}")
        latencies.append(time.monotonic() - start_time)
        errors += [str(reply)] if isinstance(reply, Error) else []
        time.sleep(0.005)
    require_equal(replay.exitcode, 0, "exit code of the replay")
    return Verdict(
        not errors and max(latencies) <= MAX_LATENCY_SECONDS,
        f"the slowest of {len(latencies)} wins took {max(latencies):.2f} s, and {len(errors)} got errors {set(errors) or ''}",
    )


run_checks(check_wins)

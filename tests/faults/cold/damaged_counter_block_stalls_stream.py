"""A damaged cold block fails only its keys, also if another region has incremented one of them before it saw the seal.

Steps: cut off us. Seal 200 boards in eu, where they move to disk. In us, increment each board, and then write an unrelated tally.
Kill eu-3, so that no replica may exit. Flip one bit, and one of its parity, in a cold file of eu-1, and heal the network.
With CONTROL=1, the bit is flipped too, but us increments no board.
Promises: R4 (a damaged block fails only its keys), G2.
Expected: eu-1 has the tally of us, and acknowledges an update of another tally, 15 s after the heal.

Tags: hang
"""

import os
import time

from cold_corruption import flip_bit_and_parity, list_cold_files
from convergence import build_options, write_with_retries
from fault_steps import IS_CONTROL, create_writer
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

BOARD_COUNT = 200
SCHEMA = """
[keyspaces]
board = { type = "map(counter)", sealable = true }
wins = { type = "tally" }
"""


def increment_boards(cluster: Cluster, name: str) -> None:
    writer_id = create_writer(cluster, name)
    increments = [
        ("INCRBY", f"board:{index}", 1, "DOT", writer_id, index + 1, "AT", os.urandom(200))
        for index in range(BOARD_COUNT)
    ]
    write_with_retries(cluster.open_session(name), increments)


def check_unrelated_keys(cluster: Cluster) -> Verdict:
    options = build_options({"eviction_threshold_bytes": 1, "checkpoint_interval_ms": 1000})
    cluster.start_regions("eu,us", *options, schema=SCHEMA)
    cluster.run_action("isolate", "us")
    increment_boards(cluster, "eu-1")
    write_with_retries(cluster.open_session("eu-1"), [("SEAL", f"board:{index}") for index in range(BOARD_COUNT)])
    if not IS_CONTROL:
        increment_boards(cluster, "us-1")
    write_with_retries(cluster.open_session("us-1"), [("TALLY", "wins:ada", "match-1")])
    has_evicted = wait_until(lambda: cluster.get_counter("eu-1", "cold_flushed_bytes") > 0, 10)
    require_equal(has_evicted, True, "eviction of the closed boards at eu-1")
    time.sleep(3)
    cluster.kill_replicas("eu-3")
    time.sleep(2)
    for path in list_cold_files(cluster, "eu-1")[-1:]:
        flip_bit_and_parity(path, 0.5)
    cluster.run_action("heal")
    cluster.require_replies(["eu-2"], ("ATLEAST", "wins:ada", 1), 1)
    time.sleep(15)
    answer = cluster.execute_command("eu-1", "ATLEAST", "wins:ada", 1)
    reply = cluster.execute_command("eu-1", "TALLY", "wins:bob", "match-2")
    summary = f"at eu-1, ATLEAST wins:ada 1 replies {answer!s:.80}, and TALLY wins:bob {reply!s:.80}; expected 1 and OK"
    return Verdict((answer, reply) == (1, "OK"), summary)


run_checks(check_unrelated_keys)

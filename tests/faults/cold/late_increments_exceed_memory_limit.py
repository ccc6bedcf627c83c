"""The late increments of one batch do not load all of their closed keys at once.

Steps: under a memory limit of 8 MiB, cut off us. Seal 40 MB of boards in eu, where they move to disk. In us, increment each board
in one pipeline. Heal the network. With CONTROL=1, us sends each increment after the reply to the previous one.
Promises: R1, R3.
Expected: the store of eu-1 stays below three times its limit.

Tags: promise
"""

import os
import time

from convergence import build_options, write_with_retries
from fault_steps import IS_CONTROL, create_writer
from harness import Cluster, Verdict, require_equal, run_checks
from known_defaults_support import write_until_refusal

LIMIT_BYTES, BOARD_COUNT, MEMBER_COUNT = 8 << 20, 400, 100
SCHEMA = """
[keyspaces]
board = { type = "map(counter)", sealable = true }
wins = { type = "tally" }
"""


def seal_boards(cluster: Cluster) -> None:
    writer_id = create_writer(cluster, "eu-1")
    for index in range(BOARD_COUNT):
        key, sequences = f"board:{index}", range(index * MEMBER_COUNT + 1, (index + 1) * MEMBER_COUNT + 1)
        increments = [("INCRBY", key, 1, "DOT", writer_id, number, "AT", os.urandom(20) * 50) for number in sequences]
        for updates in increments, [("SEAL", key)]:
            require_equal(write_until_refusal(cluster, "eu-1", updates), None, f"refusal of the updates of {key}")


def check_memory(cluster: Cluster) -> Verdict:
    options = build_options({"memory_limit_bytes": LIMIT_BYTES, "checkpoint_interval_ms": 1000})
    cluster.start_regions("eu,us", *options, schema=SCHEMA)
    cluster.run_action("isolate", "us")
    seal_boards(cluster)
    writer_id, connection = create_writer(cluster, "us-1"), cluster.open_session("us-1")
    increments = [
        ("INCRBY", f"board:{index}", 1, "DOT", writer_id, index + 1, "AT", "late") for index in range(BOARD_COUNT)
    ]
    for pipeline in [[increment] for increment in increments] if IS_CONTROL else [increments]:
        write_with_retries(connection, pipeline)
    cluster.run_action("heal")
    deadline, peak_bytes, refusal_count = time.monotonic() + 8, 0, 0
    while time.monotonic() < deadline:
        peak_bytes = max(peak_bytes, cluster.get_status("eu-1")["memory_bytes"])
        refusal_count += cluster.execute_command("eu-1", "TALLY", f"wins:{time.monotonic()}", "match-1") != "OK"
        time.sleep(0.01)
    cluster.require_replies(["eu-1"], ("ATLEAST", f"board:{BOARD_COUNT - 1}", 1, "AT", "late"), 1)
    summary = (
        f"the store of eu-1 reached {peak_bytes >> 20} MiB of {LIMIT_BYTES >> 20}; {refusal_count} wins were refused"
    )
    return Verdict(peak_bytes < 3 * LIMIT_BYTES, summary)


run_checks(check_memory)

"""A `schema move` that ends with an error other than UNKNOWN does not happen.

Steps: start a move, and cut the regions apart after its proposal, before that is final. Grow the keyspace until a copy
would exceed the memory limit. The command repeats its request. Heal once it has ended.
GROWTH=0 omits the growth. CONTROL=1 omits the cut too.
Promises: O12, Q2 (only UNKNOWN may take effect).
Expected: the command ends with UNKNOWN, or the source stays open.

Tags: promise
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from convergence import IS_CONTROL, write_with_retries
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

HAS_GROWTH = not IS_CONTROL and os.environ.get("GROWTH") != "0"
SCHEMA = '[keyspaces]\n{} = {{ type = "set" }}\n'


def check_move(cluster: Cluster) -> Verdict:
    options = ("--set", f"settings.memory_limit_bytes={16 << 20}", "--round-trip-ms", 600)
    cluster.start_regions("eu,us", *options, schema=SCHEMA.format("tags"))
    schema, connection = cluster.write_file("moved.toml", SCHEMA.format("tags2")), cluster.open_session("eu-1")
    arguments = ("schema", "move", "tags", "tags2", "--yes", "--schema", schema, "--timeout-seconds", 25)
    with ThreadPoolExecutor() as pool:
        move = pool.submit(cluster.try_latchdb, *arguments, at="eu-1")
        has_proposal = wait_until(lambda: cluster.get_status("eu-1")["closed_key_count"] > 0, 10)
        if not IS_CONTROL:
            cluster.run_action("partition", "eu", "us")
        require_equal(has_proposal, True, "the proposal of the move")
        while HAS_GROWTH and cluster.get_status("eu-1")["memory_bytes"] < 10 << 20:
            write_with_retries(connection, [("SADD", "tags:a", os.urandom(1000)) for _ in range(500)])
            time.sleep(0.03)
        has_succeeded, output = move.result()
    cluster.run_action("heal")
    is_moved = wait_until(lambda: cluster.execute_command("eu-1", "SADD", "tags:a", "x") == Error("RETIRED"), 20)
    message = output.splitlines()[-1]
    return Verdict(has_succeeded or "UNKNOWN" in message or not is_moved, f"{message}; is_moved={is_moved}")


run_checks(check_move)

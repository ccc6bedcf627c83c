"""A `schema move` that is repeated at another replica is not rejected while its first attempt can take effect.

Steps: start a move through a load balancer that forwards to eu-1, and cut the regions apart after its proposal. Grow the
keyspace in both regions until a copy would exceed the memory limit. The load balancer then moves the command to us-1, which
lacks the proposal. Run the same command at eu-2, which has it. Heal once both have ended.
CONTROL=1 omits the cut and the growth.
Promises: O12, Q2 (only UNKNOWN may take effect).
Expected: each command succeeds or ends with UNKNOWN, or the source stays open.

Tags: promise
"""

import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from convergence import IS_CONTROL, write_with_retries
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from peer_proxies import Proxy
from resp import Error

SCHEMA = '[keyspaces]\n{} = {{ type = "set" }}\n'


def grow_source(cluster: Cluster, name: str) -> None:
    """Adds the same members at every replica, so that the heal does not exceed the memory limit."""
    connection, generator = cluster.open_session(name), random.Random(0)
    while cluster.get_status(name)["memory_bytes"] < 10 << 20:
        write_with_retries(connection, [("SADD", "tags:a", generator.randbytes(1000)) for _ in range(500)])
        time.sleep(0.03)


def check_move(cluster: Cluster) -> Verdict:
    options = ("--set", f"settings.memory_limit_bytes={16 << 20}", "--round-trip-ms", 600)
    cluster.start_regions("eu,us", *options, schema=SCHEMA.format("tags"))
    address, schema = cluster.allocate_address(), cluster.write_file("moved.toml", SCHEMA.format("tags2"))
    balancer = Proxy(address, cluster.get_address("eu-1"))
    arguments = ("schema", "move", "tags", "tags2", "--yes", "--schema", schema, "--timeout-seconds")
    with ThreadPoolExecutor() as pool:
        move = pool.submit(cluster.try_latchdb, *arguments, 30, "--address", address)
        has_proposal = wait_until(lambda: cluster.get_status("eu-1")["closed_key_count"] > 0, 10)
        require_equal(has_proposal, True, "the proposal of the move")
        if not IS_CONTROL:
            cluster.run_action("partition", "eu", "us")
            grow_source(cluster, "eu-1")
            grow_source(cluster, "us-1")
        balancer.upstream_address = cluster.get_address("us-1")
        for endpoint in list(balancer.sockets):
            with suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)
        results = [move.result(), cluster.try_latchdb(*arguments, 1, at="eu-2")]
    cluster.run_action("heal")
    is_moved = wait_until(lambda: cluster.execute_command("eu-1", "SADD", "tags:a", "x") == Error("RETIRED"), 30)
    errors = [output.splitlines()[-1] for has_succeeded, output in results if not has_succeeded]
    return Verdict(all("UNKNOWN" in error for error in errors) or not is_moved, f"{errors}; is_moved={is_moved}")


run_checks(check_move)

"""A peer whose engine is busy keeps its connections, as the acknowledgements during backpressure intend.

Steps: stop only the engine thread of eu-3 with ptrace for 10 s, and meanwhile write 60 MB of rounds through eu-1.
CONTROL=1 writes 600 kB, which the acceptor's queue holds, so its TCP window stays open.
Promise: none; crates/server/src/peer/inbound.rs says that a busy engine is not a stalled connection.
Expected: no peer logs that TCP has timed a connection to eu-3 out. It needs the right to trace a child process.

Tags: promise
"""

import ctypes
import os
import time
from pathlib import Path

from harness import Cluster, Verdict, require_equal, run_checks
from mock_environment import IS_CONTROL, NamedRegion, TlsConnection

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
VALUE_BYTES = 600 if IS_CONTROL else 60_000


def send_trace_request(request: int, thread_id: int) -> None:
    require_equal(ctypes.CDLL(None).ptrace(request, thread_id, None, None), 0, f"ptrace request {request}")


def check_backpressure(cluster: Cluster) -> Verdict:
    region = NamedRegion(cluster)
    region.start_replicas()
    tasks = Path(f"/proc/{cluster.processes['eu-3'].pid}/task").iterdir()
    thread_id = next(int(task.name) for task in tasks if (task / "comm").read_text() == "engine\n")
    connection = TlsConnection(region.get_address("eu-1"), region)
    send_trace_request(PTRACE_SEIZE, thread_id)
    send_trace_request(PTRACE_INTERRUPT, thread_id)
    try:
        for start in range(0, 1000, 100):
            fills = [("FILL", f"rounds:{start + index}", 0, os.urandom(VALUE_BYTES)) for index in range(100)]
            connection.execute_pipeline(fills)
        time.sleep(10)
    finally:
        send_trace_request(PTRACE_DETACH, thread_id)
    lines = [line for name in ("eu-1", "eu-2") for line in (cluster.directory / f"{name}.log").read_text().splitlines()]
    timeout_count = sum("eu-3" in line and "os error 110" in line for line in lines)
    return Verdict(timeout_count == 0, f"expected no TCP timeout of a connection to eu-3, got {timeout_count}")


run_checks(check_backpressure)

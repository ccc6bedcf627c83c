"""A PostgreSQL sink delivers again after its link has failed in the middle of one transaction.

Steps: a prize has a long key, so its transaction needs two TCP segments. The link delivers the first segment, and is then silent for
that connection, so the server sees no FIN. New connections work. The instance is replaced, and five prizes fire, 6 s apart.
CONTROL=1 loses the first segment too.
Promises: N1 (an instance can fail at any time), N9, N10 (a failing event delays no other).
Expected: all rows exist 10 s after the last prize.

Tags: hang
"""

import contextlib
import socket
import threading
import time
from collections.abc import Callable

from connectors_support import Connector, PostgresServer, TcpProxy, build_sink
from fault_steps import IS_CONTROL
from harness import EU_NAMES, FEED_SCHEMA, Cluster, Verdict, require_equal, run_checks, wait_until

SEGMENT_BYTES, LONG_KEY, PRIZE_COUNT = 1448, "wins:" + "x" * 450, 5
IDLE_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE xact_start < now() - interval '20 s'"


class FailingProxy(TcpProxy):
    """The first connection that has `LONG_KEY` in a transaction loses the end of it, and all later bytes."""

    has_failed = False

    def copy_bytes(self, source: socket.socket, destination: socket.socket, rewrite: Callable[[bytes], bytes]) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if data.startswith(b"Q") and not self.has_failed:
                    time.sleep(0.05)
                    with contextlib.suppress(BlockingIOError):
                        data += source.recv(65536, socket.MSG_DONTWAIT)
                if LONG_KEY.encode() in data and not self.has_failed:
                    destination.sendall(b"" if IS_CONTROL else data[:SEGMENT_BYTES])
                    self.has_failed = True
                    threading.Event().wait()
                destination.sendall(data)


def check_ledger(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=FEED_SCHEMA)
    postgres = PostgresServer(cluster)
    try:
        proxy = FailingProxy(cluster, postgres.address)
        sink = build_sink(
            'postgres = { url = "postgresql://postgres@ADDRESS/postgres?sslmode=disable", table = "prizes" }'
        )
        Connector(cluster, "first", EU_NAMES, sink.replace("ADDRESS", proxy.address))
        cluster.write_updates("eu-1", ("TALLY", "wins:first", "match"))
        require_equal(wait_until(postgres.list_keys, 30), True, "arrival of the first row")
        cluster.write_updates("eu-1", ("TALLY", LONG_KEY, "match"))
        require_equal(wait_until(lambda: proxy.has_failed, 30), True, "failure of the link")
        cluster.kill_replicas("first")

        second = Connector(cluster, "second", EU_NAMES, sink.replace("ADDRESS", postgres.address))
        second.require_activity()
        for index in range(PRIZE_COUNT):
            time.sleep(6)
            cluster.write_updates("eu-1", ("TALLY", f"wins:player{index}", "match"))
        has_all_rows = wait_until(lambda: len(postgres.list_keys()) == PRIZE_COUNT + 2, 10)
        summary = (
            f"{len(postgres.list_keys()) - 1} of {PRIZE_COUNT + 1} rows exist; {postgres.execute_sql(IDLE_QUERY)} old "
            f"transactions; /health {second.get_health_status()}; {second.read_log().splitlines()[-1]:.250}"
        )
    finally:
        postgres.stop_server()
    return Verdict(has_all_rows, summary)


run_checks(check_ledger)

"""An import fires no event for a trigger that is added while it runs.

Steps: import 100 players with three badges each at eu-1, with `--acknowledge-events`, into a keyspace that survives a region. A proxy
holds the request with the rows, while a trigger for three badges is added with `--no-backfill`. Repeat the import if it has failed.
Promise: O20. Expected: the payer receives no event.
With CONTROL=1, the trigger is added before the import.

Tags: wrong
"""

import socket
import threading
from collections.abc import Callable
from contextlib import suppress

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks
from region_outages import start_spanning_cluster
from resp import parse_address

PLAYER_COUNT = 100
SCHEMA = '[keyspaces.badges]\ntype = "set"\nsurvives = "region"\n'
TRIGGER = 'triggers.collector = { at_least = 3, groups = ["payer"] }\n'


def start_proxy(address: str, handle_import: Callable[[], None]) -> str:
    """Calls `handle_import` before it passes on an import request. Returns the address of the proxy."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError):
            while chunk := source.recv(1 << 16):
                if b'"request":"import_' in chunk:
                    handle_import()
                destination.sendall(chunk)

    def accept_connections() -> None:
        while True:
            sockets = (listener.accept()[0], socket.create_connection(parse_address(address)))
            for pair in (sockets, sockets[::-1]):
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def check_import(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, schema=SCHEMA)
    is_added = threading.Event()

    def add_trigger() -> None:
        if not is_added.is_set():
            path = cluster.write_file("new.toml", SCHEMA + TRIGGER)
            cluster.run_latchdb("schema", "apply", path, "--no-backfill", at="eu-2")
            is_added.set()

    if IS_CONTROL:
        add_trigger()
    rows = "".join(f"badges:player-{index},{badge}\n" for index in range(PLAYER_COUNT) for badge in "abc")
    arguments = ("import", cluster.write_file("badges.csv", f"key,member\n{rows}"), "--acknowledge-events")
    proxy_address = start_proxy(cluster.get_address("eu-1"), add_trigger)
    has_succeeded, output = cluster.try_latchdb(*arguments, "--address", proxy_address)
    require_equal(is_added.is_set(), True, "addition of the trigger")
    if not has_succeeded:
        cluster.run_latchdb(*arguments, at="eu-1")
    cluster.require_replies(["eu-1"], ("ATLEAST", f"badges:player-{PLAYER_COUNT - 1}", 3), 1)
    events = read_events(cluster, "eu-1", "collector", "payer", wait_ms=2000)
    return Verdict(
        events == [], f"the payer received {str(events)[:60]}, expected no event; the import printed: {output}"
    )


run_checks(check_import)

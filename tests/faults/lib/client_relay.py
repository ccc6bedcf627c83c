"""A TCP relay between a client and a replica, which lets a script act when a certain request is sent."""

import contextlib
import socket
import threading
from collections.abc import Callable

from harness import Cluster
from resp import parse_address


def start_relay(cluster: Cluster, name: str, pattern: bytes, handle_match: Callable[[], object]) -> str:
    """Returns an address that leads to replica `name`. Bytes that contain `pattern` wait until `handle_match` returns."""
    address = cluster.allocate_address()
    listener = socket.create_server(parse_address(address))

    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if pattern in data:
                    handle_match()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        while True:
            connection = listener.accept()[0]
            try:
                upstream = socket.create_connection(parse_address(cluster.get_address(name)))
            except OSError:
                connection.close()
                continue
            for pair in ((connection, upstream), (upstream, connection)):
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return address

"""A TCP proxy that drops a connection after the replica has executed a request, and before the reply arrives."""

from __future__ import annotations

import contextlib
import socket
import threading
from typing import TYPE_CHECKING

from .._core.transport import parse_address

if TYPE_CHECKING:
    from typing_extensions import Self

_RECEIVE_BYTES = 64 << 10


class DroppingProxy:
    """Forwards cleartext connections from `address`, a free loopback port, to `target_address`."""

    def __init__(self, target_address: str) -> None:
        self._target_address = parse_address(target_address)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port: int = self._listener.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        self.dropped_reply_count = 0
        self._forwarded_requests = bytearray()
        self._marker = b""
        self._remaining_drop_count = 0
        self._lock = threading.Lock()
        self._is_closed = False
        self._threads: list[threading.Thread] = []
        self._sockets: list[socket.socket] = []
        self._accept_thread = threading.Thread(target=self._accept_connections, daemon=True)
        self._accept_thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._is_closed = True
        socket.create_connection(("127.0.0.1", self.port)).close()
        self._accept_thread.join()
        self._listener.close()
        _shut_down_sockets(*self._sockets)
        for thread in self._threads:
            thread.join()
        for connection in self._sockets:
            connection.close()

    def drop_replies(self, marker: bytes, count: int = 1) -> None:
        """Drops the connection, at its reply, for each of the next `count` requests that contain `marker`."""
        with self._lock:
            self._marker, self._remaining_drop_count = marker, count

    def count_requests(self, marker: bytes) -> int:
        """Returns how often `marker` has occurred in forwarded requests."""
        with self._lock:
            return self._forwarded_requests.count(marker)

    def set_target(self, target_address: str) -> None:
        """Sends new connections to another replica, as a load balancer would."""
        self._target_address = parse_address(target_address)

    def _accept_connections(self) -> None:
        while True:
            client = self._listener.accept()[0]
            self._sockets.append(client)
            if self._is_closed:
                return
            try:
                server = socket.create_connection(self._target_address)
            except OSError:
                _shut_down_sockets(client)
                continue
            self._sockets.append(server)
            is_marked = threading.Event()
            for forward_data in (self._forward_requests, self._forward_replies):
                self._threads.append(
                    threading.Thread(target=forward_data, args=(client, server, is_marked), daemon=True)
                )
                self._threads[-1].start()

    def _forward_requests(self, client: socket.socket, server: socket.socket, is_marked: threading.Event) -> None:
        with contextlib.suppress(OSError):
            while data := client.recv(_RECEIVE_BYTES):
                with self._lock:
                    self._forwarded_requests += data
                    if self._remaining_drop_count > 0 and self._marker in data and not is_marked.is_set():
                        self._remaining_drop_count -= 1
                        is_marked.set()
                server.sendall(data)
        _shut_down_sockets(client, server)

    def _forward_replies(self, client: socket.socket, server: socket.socket, is_marked: threading.Event) -> None:
        with contextlib.suppress(OSError):
            while data := server.recv(_RECEIVE_BYTES):
                if is_marked.is_set():
                    with self._lock:
                        self.dropped_reply_count += 1
                    break
                client.sendall(data)
        _shut_down_sockets(client, server)


def _shut_down_sockets(*connections: socket.socket) -> None:
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)

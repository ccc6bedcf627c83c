"""The blocking transport: a pool of sockets, each of which serves one thread's request at a time."""

from __future__ import annotations

import concurrent.futures
import ssl
import threading
import time
from collections.abc import Collection, Coroutine
from typing import Any, TypeVar, cast

from .._core.batch import Reply, Request
from .._core.connection import ConnectionState, ReplicaIdentity
from .._core.process_local import ProcessLocal, get_process_identity
from .._core.transport import CONNECTION_ERRORS, Address, Task, UnusableTransportError
from ..options import ClientOptions
from .dialer import Dialer, get_remaining_seconds, run_in_thread

_T = TypeVar("_T")

_MAX_IDLE_CONNECTIONS_PER_ADDRESS = 32
_RECEIVE_BYTES = 64 << 10


def run_coroutine(coroutine: Coroutine[Any, Any, _T]) -> _T:
    """Runs a core coroutine that uses a `BlockingTransport`, and therefore never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return cast("_T", stop.value)
    raise AssertionError("a coroutine of the blocking transport suspended")


class BlockingConnection:
    def __init__(self, transport: BlockingTransport, dialer: Dialer, deadline: float) -> None:
        self.address = dialer.address
        self._process_identity = get_process_identity()
        self._transport = transport
        self._state = ConnectionState(transport.options)
        self._is_reusable = True
        self._socket = dialer.connect_socket(deadline)
        try:
            self._socket.settimeout(get_remaining_seconds(deadline))
            if transport.ssl_context is not None:
                self._socket = transport.ssl_context.wrap_socket(self._socket, server_hostname=dialer.get_server_name())
            self._send_data(self._state.build_hello(), deadline)
            while self._state.identity is None:
                self._receive_replies(get_remaining_seconds(deadline))
        except BaseException:
            self.close_socket()
            raise

    def get_identity(self) -> ReplicaIdentity:
        assert self._state.identity is not None
        return self._state.identity

    async def exchange_request(self, request: Request, deadline: float) -> Reply:
        if not self._is_reusable:
            raise ConnectionError("the connection has failed")
        # Stays false after any exception, including KeyboardInterrupt, because a reply may still arrive.
        self._is_reusable = False
        self._send_data(self._state.build_request(request, time.monotonic())[1], deadline)
        while True:
            heartbeat_seconds = (self._state.get_heartbeat_deadline() or deadline) - time.monotonic()
            timeout_seconds = min(get_remaining_seconds(deadline), max(heartbeat_seconds, 0.001))
            try:
                replies = self._receive_replies(timeout_seconds)
            except TimeoutError:
                self._send_data(self._state.poll_heartbeat(time.monotonic()), deadline)
                continue
            if replies:
                self._is_reusable = True
                return replies[0][1]

    def is_silent(self) -> bool:
        return self._state.is_silent(time.monotonic())

    def release_connection(self) -> None:
        if not self._is_reusable:
            # The idle connections have probably failed too, and each would take a silence timeout to show it.
            self._transport.close_idle_connections(self.address)
        if not (self._is_reusable and self._transport.store_idle_connection(self)):
            self.close_socket()

    def discard_connection(self) -> None:
        self._is_reusable = False

    def is_usable(self) -> bool:
        """Detects a connection that was closed while idle. An update sent on it would be needlessly unknown."""
        try:
            while self._process_identity == get_process_identity():
                self._receive_replies(timeout_seconds=0)
        except (BlockingIOError, ssl.SSLWantReadError):
            return True
        except CONNECTION_ERRORS:
            pass
        return False

    def close_socket(self) -> None:
        self._socket.close()

    def _send_data(self, data: bytes, deadline: float) -> None:
        remainder = memoryview(data)
        while remainder:
            silence_timeout_seconds = self._transport.options.silence_timeout_seconds
            self._socket.settimeout(min(get_remaining_seconds(deadline), silence_timeout_seconds))
            remainder = remainder[self._socket.send(remainder) :]

    def _receive_replies(self, timeout_seconds: float) -> list[tuple[int, Reply]]:
        self._socket.settimeout(timeout_seconds)
        data = self._socket.recv(_RECEIVE_BYTES)
        if not data:
            raise ConnectionError("the replica closed the connection")
        return self._state.handle_data(data, time.monotonic())


class BlockingTransport:
    def __init__(self, options: ClientOptions) -> None:
        self.options = options
        self.ssl_context = options.build_ssl_context()
        self._idle_connections: dict[Address, list[BlockingConnection]] = {}
        self._dialers: dict[Address, Dialer] = {}
        self._is_closed = False
        self._lock = ProcessLocal(threading.Lock)

    def get_time(self) -> float:
        return time.monotonic()

    async def sleep_for(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 (this transport blocks instead of suspending)

    def start_task(self, coroutine: Coroutine[Any, Any, _T]) -> Task[_T]:
        return run_in_thread(lambda: run_coroutine(coroutine))

    async def wait_for_any(self, tasks: Collection[Task[_T]], timeout_seconds: float | None) -> Collection[Task[_T]]:
        futures = cast("Collection[concurrent.futures.Future[_T]]", tasks)
        return concurrent.futures.wait(futures, timeout_seconds, concurrent.futures.FIRST_COMPLETED).done

    async def acquire_connection(self, address: Address, deadline: float) -> BlockingConnection:
        while (connection := self._take_idle_connection(address)) is not None:
            if connection.is_usable():
                return connection
            connection.close_socket()
        dialer = self._dialers.setdefault(address, Dialer(address))
        if (lookup := dialer.start_lookup()) is not None:
            if concurrent.futures.wait([lookup], get_remaining_seconds(deadline)).not_done:
                raise TimeoutError("the name lookup timed out")
            lookup.result()
        return BlockingConnection(self, dialer, min(deadline, time.monotonic() + self.options.connect_timeout_seconds))

    def invalidate_lookup(self, address: Address) -> bool:
        return self._dialers[address].invalidate_lookup()

    def store_idle_connection(self, connection: BlockingConnection) -> bool:
        """Returns whether the pool took the connection."""
        with self._lock.get_value():
            connections = self._idle_connections.setdefault(connection.address, [])
            if self._is_closed or len(connections) >= _MAX_IDLE_CONNECTIONS_PER_ADDRESS:
                return False
            connections.append(connection)
            return True

    def close_idle_connections(self, address: Address) -> None:
        with self._lock.get_value():
            connections = self._idle_connections.pop(address, [])
        for connection in connections:
            connection.close_socket()

    def close_connections(self) -> None:
        with self._lock.get_value():
            self._is_closed = True
            addresses = list(self._idle_connections)
        for address in addresses:
            self.close_idle_connections(address)

    def _take_idle_connection(self, address: Address) -> BlockingConnection | None:
        with self._lock.get_value():
            if self._is_closed:
                raise UnusableTransportError("the client is closed")
            connections = self._idle_connections.get(address)
            return connections.pop() if connections else None

"""The asyncio transport: one connection per replica, which carries any number of concurrent requests."""

from __future__ import annotations

import asyncio
import socket
import time
from collections.abc import Collection, Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar, cast

from .._core.batch import Reply, Request
from .._core.connection import ConnectionState, ReplicaIdentity
from .._core.transport import CONNECTION_ERRORS, Address, Task, UnusableTransportError
from ..options import ClientOptions
from .dialer import Dialer, run_in_thread

_T = TypeVar("_T")

# The timeout of a handshake elapses in steps, of which one iteration of the event loop takes at most one. A handshake
# needs fewer iterations, so a loop that is busy with other tasks does not make a replica appear silent.
_HANDSHAKE_STEP_COUNT = 20


def _fail_future(future: asyncio.Future[Any], error: BaseException) -> None:
    if not future.done():
        future.set_exception(error)


def _close_dialed_socket(dial: Future[tuple[socket.socket, float]]) -> None:
    if dial.exception() is None:
        dial.result()[0].close()


async def _wait_for_future(future: asyncio.Future[_T], deadline: float) -> _T:
    timer = future.get_loop().call_later(deadline - time.monotonic(), _fail_future, future, TimeoutError("timed out"))
    try:
        return await future
    finally:
        timer.cancel()


class MultiplexedConnection(asyncio.Protocol):
    """It connects in a task of its own, so that the cancellation of one caller does not affect the others."""

    def __init__(self, transport: MultiplexedTransport, dialer: Dialer) -> None:
        self.error: BaseException | None = None
        self.loop = asyncio.get_running_loop()
        self._state = ConnectionState(transport.options)
        self._socket: asyncio.Transport | None = None
        self._handshake_waiters: list[asyncio.Future[None]] = []
        self._reply_waiters: dict[int, asyncio.Future[Reply]] = {}
        self._timer: asyncio.TimerHandle | None = None
        """Bounds the handshake, and then drives the heartbeat."""
        self._connect_task = self.loop.create_task(self._open_socket(transport, dialer))

    async def _open_socket(self, transport: MultiplexedTransport, dialer: Dialer) -> None:
        def connect_socket() -> tuple[socket.socket, float]:
            if (lookup := dialer.start_lookup()) is not None:
                lookup.result()
            deadline = time.monotonic() + transport.options.connect_timeout_seconds
            return dialer.connect_socket(deadline), deadline - time.monotonic()

        dial = run_in_thread(connect_socket)
        try:
            try:
                connected_socket, remaining_seconds = await asyncio.wrap_future(dial)
            except asyncio.CancelledError:
                dial.add_done_callback(_close_dialed_socket)
                raise
            self._count_down_handshake(_HANDSHAKE_STEP_COUNT, remaining_seconds / _HANDSHAKE_STEP_COUNT)
            host = None if transport.ssl_context is None else dialer.get_server_name()
            await self.loop.create_connection(
                lambda: self, sock=connected_socket, ssl=transport.ssl_context, server_hostname=host
            )
        except (OSError, ValueError) as error:
            self.fail_connection(error)

    def _count_down_handshake(self, step_count: int, step_seconds: float) -> None:
        if step_count == 0:
            self.fail_connection(TimeoutError("timed out"))
        else:
            self._timer = self.loop.call_later(step_seconds, self._count_down_handshake, step_count - 1, step_seconds)

    async def wait_for_handshake(self, deadline: float) -> None:
        if self._state.identity is None:
            self._handshake_waiters.append(self.loop.create_future())
            await _wait_for_future(self._handshake_waiters[-1], deadline)

    def get_identity(self) -> ReplicaIdentity:
        assert self._state.identity is not None
        return self._state.identity

    async def exchange_request(self, request: Request, deadline: float) -> Reply:
        if self.error is not None or self._socket is None:
            raise ConnectionError(f"the connection has failed: {self.error}")
        request_id, data = self._state.build_request(request, time.monotonic())
        self._reply_waiters[request_id] = self.loop.create_future()
        self._socket.write(data)
        self._schedule_heartbeat()
        try:
            return await _wait_for_future(self._reply_waiters[request_id], deadline)
        finally:
            del self._reply_waiters[request_id]

    def is_silent(self) -> bool:
        return self._state.is_silent(time.monotonic())

    def release_connection(self) -> None:
        """Has no effect, because the connection is shared."""

    def discard_connection(self) -> None:
        self.fail_connection(ConnectionError("the connection was discarded"))

    def fail_connection(self, error: BaseException) -> None:
        if self.error is not None:
            return
        self.error = error
        self._cancel_timer()
        if self._connect_task is not asyncio.current_task(self.loop):
            self._connect_task.cancel()
        if self._socket is not None:
            self._socket.abort()
        for handshake_waiter in self._handshake_waiters:
            _fail_future(handshake_waiter, error)
        for reply_waiter in self._reply_waiters.values():
            _fail_future(reply_waiter, error)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast("asyncio.Transport", transport)
        self._socket.write(self._state.build_hello())

    def connection_lost(self, exc: Exception | None) -> None:
        self.fail_connection(ConnectionError(str(exc or "the replica closed the connection")))

    def data_received(self, data: bytes) -> None:
        was_established = self._state.identity is not None
        try:
            replies = self._state.handle_data(data, time.monotonic())
        except CONNECTION_ERRORS as error:
            self.fail_connection(error)
            return
        if not was_established and self._state.identity is not None:
            self._cancel_timer()
            for handshake_waiter in self._handshake_waiters:
                if not handshake_waiter.done():
                    handshake_waiter.set_result(None)
            self._handshake_waiters.clear()
        for request_id, reply in replies:
            # A request that was cancelled or timed out has no waiter.
            reply_waiter = self._reply_waiters.get(request_id)
            if reply_waiter is not None and not reply_waiter.done():
                reply_waiter.set_result(reply)

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = None

    def _schedule_heartbeat(self) -> None:
        if self._timer is None and (deadline := self._state.get_heartbeat_deadline()) is not None:
            self._timer = self.loop.call_later(deadline - time.monotonic(), self._run_heartbeat)

    def _run_heartbeat(self) -> None:
        assert self._socket is not None
        self._timer = None
        try:
            self._socket.write(self._state.poll_heartbeat(time.monotonic()))
        except TimeoutError as error:
            self.fail_connection(error)
        else:
            self._schedule_heartbeat()


class MultiplexedTransport:
    def __init__(self, options: ClientOptions) -> None:
        self.options = options
        self.ssl_context = options.build_ssl_context()
        self._connections: dict[Address, MultiplexedConnection] = {}
        self._dialers: dict[Address, Dialer] = {}
        self._is_closed = False
        self._tasks: set[asyncio.Task[Any]] = set()
        """The event loop holds only weak references to tasks."""

    def get_time(self) -> float:
        return time.monotonic()

    async def sleep_for(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def start_task(self, coroutine: Coroutine[Any, Any, _T]) -> Task[_T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._release_task)
        return task

    def _release_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled():
            # The event loop would log an exception that nobody has read.
            task.exception()

    async def wait_for_any(self, tasks: Collection[Task[_T]], timeout_seconds: float | None) -> Collection[Task[_T]]:
        futures = cast("Collection[asyncio.Task[_T]]", tasks)
        return (await asyncio.wait(futures, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED))[0]

    async def acquire_connection(self, address: Address, deadline: float) -> MultiplexedConnection:
        if self._is_closed:
            raise UnusableTransportError("the client is closed")
        connection = self._connections.get(address)
        if connection is None or connection.error is not None:
            dialer = self._dialers.setdefault(address, Dialer(address))
            connection = self._connections[address] = MultiplexedConnection(self, dialer)
        elif connection.loop is not asyncio.get_running_loop():
            raise UnusableTransportError(
                "the client is connected in another event loop: create one AsyncClient per loop"
            )
        await connection.wait_for_handshake(deadline)
        return connection

    def invalidate_lookup(self, address: Address) -> bool:
        return self._dialers[address].invalidate_lookup()

    def close_connections(self) -> None:
        self._is_closed = True
        for connection in self._connections.values():
            connection.fail_connection(ConnectionError("the client is closed"))

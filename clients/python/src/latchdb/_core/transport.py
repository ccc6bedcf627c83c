"""The interface through which the core performs I/O.

The core is written as coroutines. Those of the asyncio transport suspend. Those of the blocking transport block
instead, so a core coroutine that uses it finishes in one step, with no event loop.
"""

from __future__ import annotations

from collections.abc import Collection, Coroutine, Iterable
from typing import Any, NamedTuple, Protocol, TypeVar

from ..errors import CommandError, ProtocolError
from .batch import Reply, Request
from .connection import ReplicaIdentity

_T = TypeVar("_T")
_T_co = TypeVar("_T_co", covariant=True)

CONNECTION_ERRORS = (OSError, ProtocolError, CommandError)
"""What a transport raises when a connection fails."""


class UnusableTransportError(RuntimeError):
    """The transport is closed, or belongs to another event loop."""


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


def parse_address(text: str) -> Address:
    if "@" in text:
        raise ValueError("an address has user information: expected host:port, and the access token in auth_token")
    host, _, port = text.rpartition(":")
    if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ValueError(f"address {text!r} is invalid: expected host:port")
    return Address(host.strip("[]"), int(port))


class Connection(Protocol):
    def get_identity(self) -> ReplicaIdentity: ...

    async def exchange_request(self, request: Request, deadline: float) -> Reply:
        """Sends `request` and returns its reply. After an exception, the request may or may not have been received."""

    def is_silent(self) -> bool:
        """After a `TimeoutError` of `exchange_request`, whether the replica has also left a `PING` unanswered."""

    def release_connection(self) -> None:
        """Ends the caller's use of the connection."""

    def discard_connection(self) -> None:
        """Keeps the connection from being acquired again. Call it before `release_connection`."""


class Task(Protocol[_T_co]):
    """What the futures of `asyncio` and of `concurrent.futures` have in common."""

    def done(self) -> bool: ...

    def result(self) -> _T_co: ...

    def exception(self) -> BaseException | None: ...

    def cancel(self) -> bool:
        """A task of the blocking transport ignores it."""


class Transport(Protocol):
    def get_time(self) -> float:
        """Returns the monotonic time in seconds, to which all deadlines refer."""

    async def sleep_for(self, seconds: float) -> None: ...

    def start_task(self, coroutine: Coroutine[Any, Any, _T]) -> Task[_T]:
        """Runs `coroutine` concurrently. Nobody has to read its result or its exception."""

    async def wait_for_any(self, tasks: Collection[Task[_T]], timeout_seconds: float | None) -> Collection[Task[_T]]:
        """Returns the finished `tasks`, once there is one or the timeout has passed."""

    async def acquire_connection(self, address: Address, deadline: float) -> Connection:
        """Returns a connection whose handshake is complete. It may also raise `UnusableTransportError`.

        `deadline` includes the name lookup, which continues afterwards. `connect_timeout_seconds` does not.
        """

    def invalidate_lookup(self, address: Address) -> bool:
        """Makes the next connection to `address` wait for a name lookup. Returns `False` if it needs none."""

    def close_connections(self) -> None: ...


async def gather_results(transport: Transport, coroutines: Iterable[Coroutine[Any, Any, _T]]) -> list[_T]:
    """Runs `coroutines` concurrently. Once all have ended, it returns their results or raises the first exception."""
    coroutines = list(coroutines)
    if len(coroutines) == 1:
        return [await coroutines[0]]
    tasks = [transport.start_task(coroutine) for coroutine in coroutines]
    try:
        for task in tasks:
            await transport.wait_for_any([task], None)
    finally:
        for task in tasks:
            task.cancel()
    return [task.result() for task in tasks]

"""Opens TCP connections for both transports, despite slow or failed name lookups and silent addresses."""

from __future__ import annotations

import ipaddress
import itertools
import os
import selectors
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from typing import Any, TypeVar, cast

from .._core.process_local import ProcessLocal
from .._core.transport import Address

_T = TypeVar("_T")

_ATTEMPT_INTERVAL_SECONDS = 0.2


def get_remaining_seconds(deadline: float) -> float:
    if (remaining_seconds := deadline - time.monotonic()) <= 0:
        raise TimeoutError("timed out")
    return remaining_seconds


def run_in_thread(function: Callable[[], _T]) -> Future[_T]:
    """Unlike an executor, it neither queues behind other work nor delays the exit of the process."""
    future: Future[_T] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:  # noqa: BLE001 (the future raises it)
            future.set_exception(error)

    threading.Thread(target=run_function, name="latchdb", daemon=True).start()
    return future


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


class Dialer:
    """A connection uses the result of the last successful lookup, while another refreshes it. It is thread-safe."""

    def __init__(self, address: Address) -> None:
        self.address = address
        self._targets: list[tuple[socket.AddressFamily, Any]] = []
        self._needs_lookup = False
        self._attempt_numbers = itertools.count()
        self._lookups: ProcessLocal[list[Future[None]]] = ProcessLocal(list)
        """Has the last lookup, if any."""
        self._lock = ProcessLocal(threading.Lock)

    def start_lookup(self) -> Future[None] | None:
        """Starts a lookup unless one is running. Returns it if `connect_socket` needs its result."""
        if _is_ip_address(self.address.host):
            self._resolve_address()
            return None
        with self._lock.get_value():
            lookups = self._lookups.get_value()
            if not lookups or lookups[0].done():
                lookups[:] = [run_in_thread(self._resolve_address)]
            return lookups[0] if self._needs_lookup or not self._targets else None

    def invalidate_lookup(self) -> bool:
        """Makes the next connection wait for a lookup. Returns `False` if the host is an IP address."""
        self._needs_lookup = True
        return not _is_ip_address(self.address.host)

    def get_server_name(self) -> str:
        """Returns the host as a certificate names it: without a final dot or an IPv6 zone."""
        return self.address.host.partition("%")[0].removesuffix(".")

    def _resolve_address(self) -> None:
        try:
            records = socket.getaddrinfo(*self.address, type=socket.SOCK_STREAM)
        except ValueError as error:
            raise OSError(f"invalid host name: {error}") from None
        else:
            self._targets = [(family, target) for family, _, _, _, target in records]
        finally:
            self._needs_lookup = False

    def connect_socket(self, deadline: float) -> socket.socket:
        """Tries the resolved addresses with overlapping attempts. Each call starts at another address."""
        targets = deque(self._targets)
        targets.rotate(-next(self._attempt_numbers))
        last_error = OSError("the host name has no address")
        with selectors.DefaultSelector() as selector, ExitStack() as attempts:
            while targets or selector.get_map():
                if targets:
                    family, target = targets.popleft()
                    try:
                        attempt = attempts.enter_context(socket.socket(family, proto=socket.IPPROTO_TCP))
                        attempt.setblocking(False)
                        with suppress(BlockingIOError):
                            attempt.connect(target)
                    except OSError as error:
                        last_error = error
                        continue
                    selector.register(attempt, selectors.EVENT_WRITE)
                for key, _ in selector.select(min(get_remaining_seconds(deadline), _ATTEMPT_INTERVAL_SECONDS)):
                    attempt = cast("socket.socket", selector.unregister(key.fileobj).fileobj)
                    if (code := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)) == 0:
                        attempt.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        return attempt.dup()
                    last_error = OSError(code, os.strerror(code))
        raise last_error

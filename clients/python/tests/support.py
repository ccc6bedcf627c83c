"""Functions that run one test against both clients."""

from __future__ import annotations

import asyncio
import contextlib
import inspect
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Protocol, cast

import latchdb

SCHEMA_FILE = Path(__file__).with_name("schema.toml")
WAIT_SECONDS = 60.0
FAULT_OPTIONS = latchdb.ClientOptions(request_timeout_seconds=WAIT_SECONDS, max_retry_count=1000)
SINGLE_ATTEMPT_OPTIONS = latchdb.ClientOptions(request_timeout_seconds=WAIT_SECONDS, max_retry_count=0)


class ClientFactory(Protocol):
    def __call__(self, addresses: str | Sequence[str], options: latchdb.ClientOptions = ...) -> latchdb.Client: ...


class _BlockingView:
    """Gives an `AsyncClient` or `AsyncFeedConsumer` the interface of its blocking counterpart."""

    def __init__(self, target: object, loop: asyncio.AbstractEventLoop) -> None:
        self._target = target
        self._loop = loop

    def __getattr__(self, name: str) -> Callable[..., object]:
        def call_method(*args: object, **kwargs: object) -> object:
            result = getattr(self._target, name)(*args, **kwargs)
            if inspect.iscoroutine(result):
                return asyncio.run_coroutine_threadsafe(result, self._loop).result()
            if isinstance(result, (latchdb.AsyncClient, latchdb.AsyncFeedConsumer)):
                return _BlockingView(result, self._loop)
            return result

        return call_method


@contextlib.contextmanager
def _run_event_loop() -> Iterator[asyncio.AbstractEventLoop]:
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    try:
        yield loop
    finally:
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


@contextlib.contextmanager
def open_client_factory(is_asyncio: bool) -> Iterator[ClientFactory]:
    with contextlib.ExitStack() as stack:
        loop = stack.enter_context(_run_event_loop()) if is_asyncio else None

        def create_client(
            addresses: str | Sequence[str], options: latchdb.ClientOptions = FAULT_OPTIONS
        ) -> latchdb.Client:
            if loop is None:
                client = latchdb.Client(addresses, options)
            else:
                client = cast("latchdb.Client", _BlockingView(latchdb.AsyncClient(addresses, options), loop))
            stack.callback(client.close)
            return client

        yield create_client


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + WAIT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.02)


def seal_and_read(client: latchdb.Client, key: str) -> latchdb.FinalValue:
    client.seal_key(key)
    answer = client.get_final(key, wait_seconds=WAIT_SECONDS)
    assert isinstance(answer, latchdb.Sealed)
    return answer.value

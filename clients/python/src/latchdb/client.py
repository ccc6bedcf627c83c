"""The blocking client. Each method runs the shared coroutine of the same name on the blocking transport."""

from __future__ import annotations

import copy
import functools
from collections.abc import Callable, Coroutine, Sequence
from typing import TYPE_CHECKING, Any, Concatenate, Generic, ParamSpec, TypeVar

from ._core.commands import Commands
from ._core.feed import AsyncFeedConsumer
from ._core.update_flow import UpdateItem
from ._io.blocking import BlockingTransport, run_coroutine
from ._io.thread_coalescer import ThreadCoalescer
from .options import ClientOptions
from .queries import DEFAULT_FEED_COUNT, Feed

if TYPE_CHECKING:
    from typing_extensions import Self

_Core = TypeVar("_Core")
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


class _Facade(Generic[_Core]):
    def __init__(self, core: _Core) -> None:
        self._core = core


def _make_blocking(
    method: Callable[Concatenate[_Core, _Parameters], Coroutine[Any, Any, _Result]],
) -> Callable[Concatenate[_Facade[_Core], _Parameters], _Result]:
    def call_method(self: _Facade[_Core], /, *args: _Parameters.args, **kwargs: _Parameters.kwargs) -> _Result:
        return run_coroutine(method(self._core, *args, **kwargs))

    functools.update_wrapper(call_method, method)
    return call_method


class FeedConsumer(_Facade[AsyncFeedConsumer]):
    """The blocking form of `AsyncFeedConsumer`."""

    receive_events = _make_blocking(AsyncFeedConsumer.receive_events)
    acknowledge_events = _make_blocking(AsyncFeedConsumer.acknowledge_events)

    def reset_cursor(self) -> None:
        """See `AsyncFeedConsumer.reset_cursor`."""
        self._core.reset_cursor()


class _BlockingCommands(Commands):
    def __init__(self, addresses: str | Sequence[str], options: ClientOptions) -> None:
        super().__init__(addresses, options, BlockingTransport(options))
        self._coalescer = ThreadCoalescer(self._table)

    async def _run_update(self, item: UpdateItem) -> None:
        self._coalescer.run_update(item)


class Client(_Facade[Commands]):
    """A session with a cluster. Threads may share it, and it remains usable in both processes after a fork.

    `addresses` are the `host:port` RESP addresses of replicas, most preferred first. Connections open on first use.
    """

    def __init__(self, addresses: str | Sequence[str], options: ClientOptions | None = None) -> None:
        super().__init__(_BlockingCommands(addresses, options or ClientOptions()))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def create_session(self, token: str | None = None) -> Client:
        """See `AsyncClient.create_session`."""
        client = copy.copy(self)
        client._core = self._core.create_session(token)
        return client

    def export_session(self) -> str:
        """See `AsyncClient.export_session`."""
        return self._core.export_session()

    def join_session(self, token: str) -> None:
        """See `AsyncClient.join_session`."""
        self._core.join_session(token)

    def create_feed_consumer(
        self, trigger: str, group: str, *, shard_index: int = 0, shard_count: int = 1, count: int = DEFAULT_FEED_COUNT
    ) -> FeedConsumer:
        """See `AsyncClient.create_feed_consumer`."""
        query = Feed(trigger, group, shard_index=shard_index, shard_count=shard_count, count=count)
        return FeedConsumer(AsyncFeedConsumer(self._core, query))

    close = _make_blocking(Commands.close)
    submit_update = _make_blocking(Commands.submit_update)
    submit_updates = _make_blocking(Commands.submit_updates)
    tally_event = _make_blocking(Commands.tally_event)
    increment_counter = _make_blocking(Commands.increment_counter)
    raise_max = _make_blocking(Commands.raise_max)
    lower_min = _make_blocking(Commands.lower_min)
    add_member = _make_blocking(Commands.add_member)
    submit_score = _make_blocking(Commands.submit_score)
    fill_slot = _make_blocking(Commands.fill_slot)
    seal_key = _make_blocking(Commands.seal_key)
    submit_ruling = _make_blocking(Commands.submit_ruling)
    create_writer = _make_blocking(Commands.create_writer)
    find_shard = _make_blocking(Commands.find_shard)
    submit_query = _make_blocking(Commands.submit_query)
    submit_queries = _make_blocking(Commands.submit_queries)
    check_at_least = _make_blocking(Commands.check_at_least)
    check_at_most = _make_blocking(Commands.check_at_most)
    check_contains = _make_blocking(Commands.check_contains)
    get_progress = _make_blocking(Commands.get_progress)
    get_top_scores = _make_blocking(Commands.get_top_scores)
    count_members_above = _make_blocking(Commands.count_members_above)
    get_reached_members = _make_blocking(Commands.get_reached_members)
    get_reached_page = _make_blocking(Commands.get_reached_page)
    get_leading_members = _make_blocking(Commands.get_leading_members)
    get_keyspace_top_scores = _make_blocking(Commands.get_keyspace_top_scores)
    count_keys_above = _make_blocking(Commands.count_keys_above)
    get_standings_page = _make_blocking(Commands.get_standings_page)
    get_key_rank = _make_blocking(Commands.get_key_rank)
    get_filled_slots = _make_blocking(Commands.get_filled_slots)
    get_disputed_slots = _make_blocking(Commands.get_disputed_slots)
    get_outcome = _make_blocking(Commands.get_outcome)
    get_final = _make_blocking(Commands.get_final)
    get_final_page = _make_blocking(Commands.get_final_page)
    get_rank = _make_blocking(Commands.get_rank)
    get_conflicts = _make_blocking(Commands.get_conflicts)

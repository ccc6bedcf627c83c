"""The asyncio client."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING

from ._core.commands import Commands
from ._core.feed import AsyncFeedConsumer
from ._core.update_flow import UpdateItem
from ._io.coalescer import UpdateCoalescer
from ._io.multiplexed import MultiplexedTransport
from .options import ClientOptions
from .queries import DEFAULT_FEED_COUNT, Feed

if TYPE_CHECKING:
    from typing_extensions import Self


class AsyncClient(Commands):
    """A session with a cluster, for the tasks of one event loop. Their concurrent updates are sent together.

    `addresses` are the `host:port` RESP addresses of replicas, most preferred first. Connections open on first use.
    """

    def __init__(self, addresses: str | Sequence[str], options: ClientOptions | None = None) -> None:
        options = options or ClientOptions()
        super().__init__(addresses, options, MultiplexedTransport(options))
        self._coalescer = UpdateCoalescer(self._table)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def _run_update(self, item: UpdateItem) -> None:
        await self._coalescer.run_update(item)

    def create_feed_consumer(
        self, trigger: str, group: str, *, shard_index: int = 0, shard_count: int = 1, count: int = DEFAULT_FEED_COUNT
    ) -> AsyncFeedConsumer:
        """Returns a consumer of one of `shard_count` disjoint parts of the events, at most `count` at a time."""
        query = Feed(trigger, group, shard_index=shard_index, shard_count=shard_count, count=count)
        return AsyncFeedConsumer(self, query)

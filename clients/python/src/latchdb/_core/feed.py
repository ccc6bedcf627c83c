"""Consumes the events of a trigger."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import replace

from ..answers import FeedEvent, FeedPage
from ..errors import RetiredError
from ..queries import Feed
from ..updates import FeedAck
from .commands import Commands
from .process_local import ProcessLocal
from .query_flow import validate_wait
from .transport import Task

# Bounds how long the reads of a consumer outlive its last call.
_MAX_READ_WAIT_SECONDS = 5.0
# How often the other shards are read while the answer of one is overdue.
_POLL_SECONDS = 0.1


class AsyncFeedConsumer:
    """Receives each event at least once. Make its effect idempotent with `event_id`, and acknowledge it afterwards."""

    def __init__(self, commands: Commands, query: Feed) -> None:
        self._commands = commands
        self._table = commands._table
        self._query = query
        self._cursors: dict[int, bytes] = {}
        self._reads: ProcessLocal[dict[int, tuple[Task[FeedPage], float]]] = ProcessLocal(dict)
        """The request of each shard, and the end of its wait. They outlive a call, so that no shard starves another."""

    async def receive_events(self, *, wait_seconds: float = 0) -> list[FeedEvent]:
        """Returns the next events as soon as there are any, or an empty list after `wait_seconds`.

        An empty list means that every shard has answered. After the error of one shard, call it again for the others.
        """
        validate_wait(wait_seconds)
        wait_end = self._table.transport.get_time() + wait_seconds
        await self._table.discover_shards()
        if self._count_read_shards() > 1:
            return await self._receive_from_shards(wait_end)
        page = await self._read_page(0, wait_end)
        self._cursors[0] = page.cursor
        return page.events

    def _count_read_shards(self) -> int:
        """A part that `FEED .. SHARD` can name is the same here, and lies in one shard."""
        return len(self._table.shards) if self._query.shard_count % len(self._table.shards) else 1

    async def _receive_from_shards(self, wait_end: float) -> list[FeedEvent]:
        transport, reads, shard_count = self._table.transport, self._reads.get_value(), len(self._table.shards)
        if any(read_end >= wait_end for _, read_end in reads.values()):
            reads.clear()
        open_shards, retired_shards, poll_time = set(range(shard_count)), set(), wait_end + _POLL_SECONDS
        while open_shards:
            now, due_shards = transport.get_time(), open_shards
            if now >= poll_time:
                poll_time, due_shards = now + _POLL_SECONDS, set(range(shard_count))
            for index in due_shards - reads.keys():
                read_end = min(wait_end, now + _MAX_READ_WAIT_SECONDS)
                reads[index] = transport.start_task(self._read_page(index, read_end)), read_end
            await transport.wait_for_any([task for task, _ in reads.values()], poll_time - now)
            # The oldest read comes first.
            for index in [index for index, (task, _) in reads.items() if task.done()]:
                task, read_end = reads.pop(index)
                # A keyspace is retired in one shard after another.
                if isinstance(task.exception(), RetiredError):
                    retired_shards.add(index)
                    open_shards.discard(index)
                    if len(retired_shards) < shard_count:
                        continue
                page = task.result()
                self._cursors[index] = page.cursor
                if page.events:
                    return page.events
                if read_end == wait_end:
                    open_shards.discard(index)
        return []

    async def _read_page(self, index: int, wait_end: float) -> FeedPage:
        """A shard serves its part `i` of `n` as part `i * N + index` of `n * N`."""
        query, multiplier = self._query, self._count_read_shards()
        shard_index, shard_count = query.shard_index * multiplier + index, query.shard_count * multiplier
        query = replace(query, shard_index=shard_index, shard_count=shard_count, cursor=self._cursors.get(index, b""))
        return await self._commands.submit_query(
            query, wait_seconds=max(wait_end - self._table.transport.get_time(), 0)
        )

    async def acknowledge_events(self, events: Iterable[FeedEvent]) -> None:
        """Records for the whole group that `events` are handled. It is safe to call again after `BatchError`."""
        trigger, group = self._query.trigger, self._query.group
        await self._commands.submit_updates(FeedAck(trigger, group, event.key) for event in events)

    def reset_cursor(self) -> None:
        """Makes `receive_events` return the events again that it has returned and that are not acknowledged."""
        self._cursors.clear()
        self._reads.get_value().clear()

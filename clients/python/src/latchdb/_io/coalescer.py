"""Merges the updates that asyncio tasks submit in one iteration of the event loop into one request per partition.

The requests of one iteration run concurrently, so that their timeouts do not add up.
"""

from __future__ import annotations

import asyncio
from collections.abc import Iterator

from .._core.batch import split_into_chunks
from .._core.shard_table import ShardTable
from .._core.sharded_updates import Partition, find_partition, run_sharded_updates
from .._core.update_flow import UpdateItem
from ..updates import FeedAck, Fill, Seal


def _split_into_batches(items: list[UpdateItem]) -> Iterator[list[UpdateItem]]:
    """Yields batches of about one request each. All updates of a key whose order matters are in the same one."""
    if len(list(split_into_chunks([len(item.packed) for item in items]))) == 1:
        yield items
        return
    ordered_keys = {item.get_key() for item in items if isinstance(item.update, Seal | Fill | FeedAck)}
    items_by_unit: dict[bytes | UpdateItem, list[UpdateItem]] = {}
    for item in items:
        key = item.get_key()
        items_by_unit.setdefault(key if key in ordered_keys else item, []).append(item)
    units = list(items_by_unit.values())
    sorted_items = [item for unit in units for item in unit]
    unit_ends = {unit[-1] for unit in units}
    batch: list[UpdateItem] = []
    for chunk in split_into_chunks([len(item.packed) for item in sorted_items]):
        chunk_items = sorted_items[chunk]
        end_index = max((index + 1 for index, item in enumerate(chunk_items) if item in unit_ends), default=0)
        if end_index > 0:
            yield batch + chunk_items[:end_index]
            batch = []
        batch += chunk_items[end_index:]


class UpdateCoalescer:
    def __init__(self, table: ShardTable) -> None:
        self._table = table
        self._queued_by_partition: dict[Partition, dict[UpdateItem, asyncio.Future[None]]] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        """The event loop holds only weak references to tasks."""

    async def run_update(self, item: UpdateItem) -> None:
        """Returns once `item` has its outcome. Cancellation does not withdraw the update."""
        loop = asyncio.get_running_loop()
        partition = find_partition(self._table, item)
        queued = self._queued_by_partition.setdefault(partition, {})
        if not queued:
            loop.call_soon(self._send_queued_updates, partition)
        future = queued[item] = loop.create_future()
        await future

    def _send_queued_updates(self, partition: Partition) -> None:
        futures = self._queued_by_partition.pop(partition)
        for batch in _split_into_batches(list(futures)):
            self._start_batch({item: futures[item] for item in batch})

    def _start_batch(self, futures: dict[UpdateItem, asyncio.Future[None]]) -> None:
        def resolve_finished_items() -> None:
            for item, future in futures.items():
                if item.is_finished and not future.done():
                    future.set_result(None)

        def resolve_remaining_items(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            resolve_finished_items()
            for future in futures.values():
                if future.done():
                    continue
                if task.cancelled():
                    future.cancel()
                elif (error := task.exception()) is not None:
                    future.set_exception(error)
                else:
                    future.set_result(None)

        task = asyncio.create_task(run_sharded_updates(self._table, list(futures), resolve_finished_items))
        self._tasks.add(task)
        task.add_done_callback(resolve_remaining_items)

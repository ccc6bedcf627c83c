"""Merges the updates that asyncio tasks submit in one iteration of the event loop into one request per keyspace.

A request has one reply, so updates to a keyspace with a remote home region would delay all others that shared it.
So would a ruling, which waits for every region, and therefore shares a request only with other rulings.
"""

from __future__ import annotations

import asyncio

from .._core.routing import Router
from .._core.update_flow import UpdateItem, run_updates
from .._core.writers import WriterRegistry
from ..updates import Rule


class UpdateCoalescer:
    def __init__(self, router: Router, writers: WriterRegistry) -> None:
        self._router = router
        self._writers = writers
        self._queued_by_partition: dict[tuple[bytes, bool], dict[UpdateItem, asyncio.Future[None]]] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        """The event loop holds only weak references to tasks."""

    async def run_update(self, item: UpdateItem) -> None:
        """Returns once `item` has its outcome. Cancellation does not withdraw the update."""
        loop = asyncio.get_running_loop()
        partition = (item.get_keyspace(), isinstance(item.update, Rule))
        queued = self._queued_by_partition.setdefault(partition, {})
        if not queued:
            loop.call_soon(self._send_queued_updates, partition)
        future = queued[item] = loop.create_future()
        await future

    def _send_queued_updates(self, partition: tuple[bytes, bool]) -> None:
        futures = self._queued_by_partition.pop(partition)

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

        task = asyncio.create_task(run_updates(self._router, self._writers, list(futures), resolve_finished_items))
        self._tasks.add(task)
        task.add_done_callback(resolve_remaining_items)

"""Merges the updates that threads submit while a request of the same partition is in flight.

Each socket call releases the interpreter lock, so a request for each thread costs far more than the update itself.
"""

from __future__ import annotations

import threading
from dataclasses import dataclass, field

from .._core.process_local import ProcessLocal
from .._core.shard_table import ShardTable
from .._core.sharded_updates import Partition, find_partition, run_sharded_updates
from .._core.update_flow import UpdateItem
from .blocking import run_coroutine
from .dialer import run_in_thread

# A batch collects updates until the previous request ends, but at most this long, so that a stalled one blocks no other.
_MAX_LINGER_SECONDS = 0.002


@dataclass
class _Batch:
    waiters: dict[UpdateItem, threading.Lock] = field(default_factory=dict)
    """Each lock is held until its item has an outcome."""
    error: BaseException | None = None

    def release_waiters(self, is_complete: bool = False) -> None:
        for item in [item for item in self.waiters if is_complete or item.is_finished]:
            self.waiters.pop(item).release()


class _PartitionQueue:
    def __init__(self) -> None:
        self.request_slot = threading.Lock()
        self.open_batch: _Batch | None = None
        self.lock = threading.Lock()


class ThreadCoalescer:
    def __init__(self, table: ShardTable) -> None:
        self._table = table
        self._queues: ProcessLocal[dict[Partition, _PartitionQueue]] = ProcessLocal(dict)

    def run_update(self, item: UpdateItem) -> None:
        """Returns once `item` has its outcome. Without contention, the calling thread sends it."""
        queues, partition = self._queues.get_value(), find_partition(self._table, item)
        queue = queues.get(partition) or queues.setdefault(partition, _PartitionQueue())
        if queue.open_batch is None and queue.request_slot.acquire(blocking=False):
            try:
                return run_coroutine(run_sharded_updates(self._table, [item]))
            finally:
                queue.request_slot.release()
        waiter = threading.Lock()
        waiter.acquire()
        with queue.lock:
            if queue.open_batch is None:
                # In a thread of its own, neither the retries of one caller nor its interruption affects another.
                run_in_thread(lambda: self._send_batch(queue))
                queue.open_batch = _Batch()
            batch = queue.open_batch
            batch.waiters[item] = waiter
        waiter.acquire()
        if batch.error is not None and not item.is_finished:
            raise batch.error
        return None

    def _send_batch(self, queue: _PartitionQueue) -> None:
        has_slot = queue.request_slot.acquire(timeout=_MAX_LINGER_SECONDS)
        with queue.lock:
            batch, queue.open_batch = queue.open_batch or _Batch(), None
        try:
            run_coroutine(run_sharded_updates(self._table, list(batch.waiters), batch.release_waiters))
        except BaseException as error:
            batch.error = error
            raise
        finally:
            if has_slot:
                queue.request_slot.release()
            batch.release_waiters(is_complete=True)

"""Sends each update to its shard."""

from __future__ import annotations

from collections.abc import Callable, Sequence

from ..errors import CommandError
from ..updates import Rule
from .shard_table import Shard, ShardTable
from .transport import UnusableTransportError, gather_results
from .update_flow import UpdateItem, abandon_items, run_updates

Partition = tuple[int, bytes, bool]


def find_partition(table: ShardTable, item: UpdateItem) -> Partition:
    """Only the updates of concurrent calls with equal partitions may share a request.

    A request has one reply, so a failed shard, or a keyspace with a remote home region, would delay all that shared it.
    So would a ruling, which waits for every region.
    """
    key = item.get_key()
    return table.find_shard(key), key.partition(b":")[0], isinstance(item.update, Rule)


async def run_sharded_updates(
    table: ShardTable, items: Sequence[UpdateItem], on_progress: Callable[[], None] = lambda: None
) -> None:
    """Sends `items` to all their shards at once. Calls `on_progress` after each attempt."""
    if not items:
        return
    try:
        await table.discover_shards()
    except CommandError as error:
        for item in items:
            item.record_connect_error(error)
        return
    cluster_ids = [shard.cluster_id for shard in table.shards]
    mismatches = {session: session.find_cluster_mismatch(cluster_ids) for session in {item.session for item in items}}
    parts: dict[Shard, list[UpdateItem]] = {}
    for item in items:
        if (mismatch := mismatches[item.session]) is not None:
            item.record_result(mismatch)
        else:
            shard_index = table.find_shard(item.get_key()) if len(cluster_ids) > 1 else 0
            parts.setdefault(table.shards[shard_index], []).append(item)
    try:
        flows = [run_updates(shard.router, shard.writers, part, on_progress) for shard, part in parts.items()]
        await gather_results(table.transport, flows)
    except UnusableTransportError as error:
        # A caller takes this exception to mean that nothing was sent.
        if not any(item.is_finished or item.has_unknown_attempt for item in items):
            raise
        abandon_items(items, str(error))

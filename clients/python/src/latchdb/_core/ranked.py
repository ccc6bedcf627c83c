"""Merges the answers of all shards to the queries on a ranked keyspace."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from ..answers import NOT_YET_KNOWN, Never, NotYetKnown, Rank, ReachedPage
from ..errors import InvalidRequestError
from ..queries import Query, ShardAbove, ShardFinalAbove, ShardRank, ShardReached, ShardTop
from .encoding import Text, encode_text
from .session import ShardedSession
from .shard_table import ShardTable
from .sharded_queries import run_sharded_queries

_Answer = TypeVar("_Answer")

_FIRST_PAGE_CURSOR = "0"
# Separates the cursors of the shards in that of a merged page.
_CURSOR_SEPARATOR = ","


@dataclass(frozen=True)
class RankedReader:
    table: ShardTable
    session: ShardedSession

    async def _query_shards(
        self, build_query: Callable[[int], Query[_Answer]], wait_seconds: float = 0
    ) -> list[_Answer]:
        """`build_query` takes the index of a shard."""
        await self.table.discover_shards()
        shard_queries = [build_query(index) for index in range(len(self.table.shards))]
        return await run_sharded_queries(self.table, self.session, shard_queries, wait_seconds)

    async def get_top_scores(self, keyspace: str, count: int) -> list[int]:
        answers = await self._query_shards(lambda index: ShardTop(keyspace, count, shard_index=index))
        return sorted((score for scores in answers for score in scores), reverse=True)[:count]

    async def count_keys_above(self, keyspace: str, score: int) -> int:
        return sum(await self._query_shards(lambda index: ShardAbove(keyspace, score, shard_index=index)))

    async def get_page(self, keyspace: str, score: int, descending: bool, cursor: str, count: int) -> ReachedPage:
        await self.table.discover_shards()
        shard_count = len(self.table.shards)
        cursors = [cursor] * shard_count if cursor == _FIRST_PAGE_CURSOR else cursor.split(_CURSOR_SEPARATOR)
        if len(cursors) != shard_count:
            raise InvalidRequestError(f"cursor has {len(cursors)} parts: expected one for each of {shard_count} shards")
        pages = await self._query_shards(
            lambda index: ShardReached(keyspace, score, cursors[index], count, descending=descending, shard_index=index)
        )
        rows = [(name, bound, index) for index, page in enumerate(pages) for name, bound in page.members.items()]
        rows.sort(key=lambda row: row[1], reverse=descending)
        # A row that was not read can directly follow the last one of its shard.
        truncating_names = {next(reversed(page.members)) for page in pages if page.next_cursor is not None}
        members = {}
        for name, bound, index in rows[:count]:
            members[name], cursors[index] = bound, f"{bound}.{name.hex()}"
            if name in truncating_names:
                break
        has_more = bool(truncating_names) or len(rows) > count
        return ReachedPage(members, _CURSOR_SEPARATOR.join(cursors) if has_more else None)

    async def get_key_rank(self, key: Text, wait_seconds: float) -> Rank | Never | NotYetKnown:
        encoded_key, wait_end = encode_text("key", key), self.table.transport.get_time() + wait_seconds
        await self.table.discover_shards()
        query = ShardRank(key, shard_index=self.table.find_shard(encoded_key))
        [rank] = await run_sharded_queries(self.table, self.session, [query], wait_seconds)
        if not isinstance(rank, Rank) or len(self.table.shards) == 1:
            return rank
        answers = await self._query_shards(
            lambda index: ShardFinalAbove(encoded_key.partition(b":")[0], rank.score, shard_index=index),
            max(wait_end - self.table.transport.get_time(), 0),
        )
        key_counts = [answer for answer in answers if isinstance(answer, int)]
        return Rank(sum(key_counts) + 1, rank.score) if len(key_counts) == len(answers) else NOT_YET_KNOWN

"""Sends each query to its shard, and combines the answers to a condition that has keys of several."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar, cast

from ..answers import NEVER, NOT_YET_KNOWN, YES, Verdict
from ..errors import CommandError, LaggingError
from ..queries import AllOf, AnyOf, Condition, Feed, Query, ShardQuery
from .encoding import Reader
from .query_flow import pack_queries, run_queries, validate_wait
from .session import ShardedSession
from .shard_table import ShardTable
from .transport import gather_results

_Answer = TypeVar("_Answer")

# Once one operand has decided a condition, the requests for the others last at most this long.
_MAX_OPERAND_WAIT_SECONDS = 1.0
# Each condition with keys of several shards needs a task for each of them.
_MAX_CONCURRENT_CONDITIONS = 16


async def run_sharded_queries(
    table: ShardTable, session: ShardedSession, queries: Sequence[Query[_Answer]], wait_seconds: float
) -> list[_Answer]:
    """Returns one answer per query, or raises the first error."""
    validate_wait(wait_seconds)
    if not (items := pack_queries(queries)):
        return []
    call = _QueryCall(table, session, table.transport.get_time() + wait_seconds)
    await table.discover_shards()
    if (error := session.find_cluster_mismatch([shard.cluster_id for shard in table.shards])) is not None:
        raise error
    if len(table.shards) == 1:
        return await call.query_shard(0, queries, items, call.wait_end)
    indexes_by_shard: dict[int | None, list[int]] = {}
    for index, query in enumerate(queries):
        indexes_by_shard.setdefault(call.find_shard(query, items[index]), []).append(index)
    divided_indexes = indexes_by_shard.pop(None, [])
    answers: dict[int, _Answer] = {}

    async def answer_shard(shard_index: int | None, indexes: list[int]) -> None:
        selection = [queries[index] for index in indexes], [items[index] for index in indexes]
        answers.update(zip(indexes, await call.query_shard(shard_index or 0, *selection, call.wait_end), strict=True))

    async def answer_conditions(indexes: list[int]) -> None:
        for index in indexes:
            answers[index] = cast(
                "_Answer", await call.decide_condition(cast("Condition", queries[index]), lambda: False)
            )

    task_count = min(len(divided_indexes), _MAX_CONCURRENT_CONDITIONS)
    flows = [answer_conditions(divided_indexes[offset::task_count]) for offset in range(task_count)]
    await gather_results(table.transport, [*(answer_shard(*entry) for entry in indexes_by_shard.items()), *flows])
    return [answers[index] for index in range(len(queries))]


@dataclass(frozen=True)
class _QueryCall:
    table: ShardTable
    session: ShardedSession
    wait_end: float

    def find_shard(self, query: Query[object], packed: bytes | None = None) -> int | None:
        """Returns `None` for a condition with keys of several shards."""
        if isinstance(query, Feed | ShardQuery):
            return query.shard_index % len(self.table.shards)
        if isinstance(query, AllOf | AnyOf):
            shard_indexes = set(map(self.find_shard, query.operands))
            return shard_indexes.pop() if len(shard_indexes) == 1 else None
        return self.table.find_shard(Reader((packed or query.pack_item())[1:]).read_bytes())

    async def query_shard(
        self, shard_index: int, queries: Sequence[Query[_Answer]], items: Sequence[bytes], wait_end: float
    ) -> list[_Answer]:
        shard = self.table.shards[shard_index]
        return await run_queries(shard.router, self.session.get_part(shard.cluster_id), queries, items, wait_end)

    async def decide_condition(self, condition: Condition, is_cancelled: Callable[[], bool]) -> Verdict:
        """No answer to an operand is ever taken back, so those of different shards need no common moment."""
        if (shard_index := self.find_shard(condition)) is None:
            return await self._combine_operands(cast("AllOf | AnyOf", condition), is_cancelled)
        while not is_cancelled():
            wait_end = min(self.wait_end, self.table.transport.get_time() + _MAX_OPERAND_WAIT_SECONDS)
            try:
                [verdict] = await self.query_shard(shard_index, [condition], [condition.pack_item()], wait_end)
                if verdict is not NOT_YET_KNOWN or wait_end == self.wait_end:
                    return verdict
            except LaggingError:
                if wait_end == self.wait_end:
                    raise
        return NOT_YET_KNOWN

    async def _combine_operands(self, condition: AllOf | AnyOf, is_cancelled: Callable[[], bool]) -> Verdict:
        """One `YES` decides `AnyOf`, and one `NEVER` decides `AllOf`, even while the shard of another operand is down."""
        groups: dict[int | None, list[Condition]] = {}
        for operand in condition.operands:
            groups.setdefault(self.find_shard(operand), []).append(operand)
        operands = [*groups.pop(None, []), *(type(condition)(*group) for group in groups.values())]
        deciding_verdict, combined_verdict = cast(
            "tuple[Verdict, Verdict]", (YES, NEVER) if isinstance(condition, AnyOf) else (NEVER, YES)
        )
        transport, failure, has_ended = self.table.transport, None, False
        flows = (self.decide_condition(operand, lambda: has_ended or is_cancelled()) for operand in operands)
        tasks = set(map(transport.start_task, flows))
        try:
            while tasks:
                for task in await transport.wait_for_any(tasks, None):
                    tasks.remove(task)
                    if isinstance(error := task.exception(), CommandError) and error.is_transient:
                        failure = error
                    elif task.result() is deciding_verdict:
                        return deciding_verdict
                    elif task.result() is NOT_YET_KNOWN:
                        combined_verdict = NOT_YET_KNOWN
        finally:
            has_ended = True
        if failure is not None:
            raise failure
        return combined_verdict

"""The methods of both clients, written once."""

from __future__ import annotations

import copy
from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, TypeVar

from .. import queries, updates
from ..answers import Conflict, DisputedSlot, Never, NotYetKnown, Page, Rank, ReachedPage, Sealed, Verdict
from ..errors import BatchError, InvalidRequestError
from ..options import ClientOptions
from .encoding import Path, Text, encode_text
from .query_flow import run_admin_request
from .ranked import RankedReader
from .session import ShardedSession, parse_token
from .shard_table import ShardTable
from .sharded_queries import run_sharded_queries
from .sharded_updates import run_sharded_updates
from .transport import Transport
from .update_flow import UpdateItem
from .writers import CREATE_WRITER_REQUEST, parse_writer

if TYPE_CHECKING:
    from typing_extensions import Self

_Answer = TypeVar("_Answer")


class Commands:
    """An update method returns once the update is on disk in two failure groups, and otherwise raises an exception.

    A query method with `wait_seconds` returns as soon as its answer is decided, or else `NOT_YET_KNOWN` after that time.
    """

    def __init__(self, addresses: str | Sequence[str], options: ClientOptions, transport: Transport) -> None:
        self._table = ShardTable(addresses, options, transport)
        self._session = ShardedSession()

    async def close(self) -> None:
        """Closes the connections, which all sessions of this client share."""
        self._table.transport.close_connections()

    def create_session(self, token: str | None = None) -> Self:
        """Returns a client that shares these connections and has its own session, which continues `token` if given."""
        client = copy.copy(self)
        client._session = ShardedSession(() if token is None else parse_token(token))
        return client

    def export_session(self) -> str:
        """Returns URL-safe text that carries the session to any client or interface."""
        return self._session.export_text()

    def join_session(self, token: str) -> None:
        """Makes this session's later answers include everything that the session of `token` has seen."""
        parts, cluster_ids = parse_token(token), [shard.cluster_id for shard in self._table.shards]
        if cluster_ids and (error := ShardedSession(parts).find_cluster_mismatch(cluster_ids)):
            raise error
        for part in parts:
            self._session.join_token(part)

    async def _run_update(self, item: UpdateItem) -> None:
        await run_sharded_updates(self._table, [item])

    async def submit_update(self, update: updates.Update) -> None:
        """Raises `UnknownOutcomeError` if the update may take effect, and another `CommandError` if it never will."""
        item = UpdateItem(update, self._session)
        await self._run_update(item)
        if (error := item.build_error()) is not None:
            raise error

    async def submit_updates(self, batch: Iterable[updates.Update]) -> None:
        """Sends updates together. They succeed or fail one by one, in order for each key; `BatchError` lists failures.

        If an update exceeds a limit, none is sent.
        """
        items = [UpdateItem(update, self._session, is_ordered=True) for update in batch]
        await run_sharded_updates(self._table, items)
        if failures := {index: error for index, item in enumerate(items) if (error := item.build_error()) is not None}:
            raise BatchError(failures)

    async def tally_event(self, key: Text, event_id: Text, amount: int = 1, *, at: Path = ()) -> None:
        """Counts an event once, however often and wherever it is submitted."""
        await self.submit_update(updates.Tally(key, event_id, amount, at=at))

    async def increment_counter(self, key: Text, amount: int = 1, *, at: Path = ()) -> None:
        """Adds to a counter. Each call is a new increment: after `UnknownOutcomeError`, submit its `retry` instead."""
        await self.submit_update(updates.Increment(key, amount, at=at))

    async def raise_max(self, key: Text, value: int, *, at: Path = ()) -> None:
        """Raises a maximum to at least `value`."""
        await self.submit_update(updates.Max(key, value, at=at))

    async def lower_min(self, key: Text, value: int, *, at: Path = ()) -> None:
        """Lowers a minimum to at most `value`."""
        await self.submit_update(updates.Min(key, value, at=at))

    async def add_member(self, key: Text, member: Text, *, at: Path = ()) -> None:
        """Adds `member` to a set."""
        await self.submit_update(updates.Add(key, member, at=at))

    async def submit_score(self, key: Text, member: Text, score: int, *, at: Path = ()) -> None:
        """Submits a member's score to a top(k)."""
        await self.submit_update(updates.Score(key, member, score, at=at))

    async def fill_slot(self, key: Text, index: int, value: Text) -> None:
        """Writes a slot. A second value for one slot makes the key's outcome a conflict."""
        await self.submit_update(updates.Fill(key, index, value))

    async def seal_key(self, key: Text) -> None:
        """Closes a key of a sealable keyspace, or lets a round with `requires_seal` close once it is full."""
        await self.submit_update(updates.Seal(key))

    async def submit_ruling(self, key: Text, slots: Mapping[int, Text]) -> None:
        """Decides the disputed slots of a final key. Returns once this ruling has won, or raises `SealedError`."""
        await self.submit_update(updates.Rule(key, slots))

    async def create_writer(self, key: Text | None = None) -> updates.Writer:
        """Returns a new writer, for an application that assigns and stores dots itself.

        With several shards, it needs a `key`, and the writer serves the keys of that key's shard.
        """
        await self._table.discover_shards()
        if key is None and len(self._table.shards) > 1:
            raise InvalidRequestError(f"key is required, because the cluster has {len(self._table.shards)} shards")
        shard = self._table.shards[0 if key is None else await self.find_shard(key)]
        return parse_writer(await run_admin_request(shard.router, CREATE_WRITER_REQUEST))

    async def find_shard(self, key: Text) -> int:
        """Returns the index of the shard of `key`."""
        await self._table.discover_shards()
        return self._table.find_shard(encode_text("key", key))

    async def submit_query(self, query: queries.Query[_Answer], *, wait_seconds: float = 0) -> _Answer:
        """Returns the answer to `query`."""
        return (await run_sharded_queries(self._table, self._session, [query], wait_seconds))[0]

    async def submit_queries(
        self, batch: Iterable[queries.Query[_Answer]], *, wait_seconds: float = 0
    ) -> list[_Answer]:
        """Sends queries together, and waits until all are decided. Returns their answers, or raises the first error."""
        return await run_sharded_queries(self._table, self._session, list(batch), wait_seconds)

    async def check_at_least(self, key: Text, bound: int, *, at: Path = (), wait_seconds: float = 0) -> Verdict:
        """Tests whether a number, or the member count of a set or map, has reached `bound`."""
        return await self.submit_query(queries.AtLeast(key, bound, at=at), wait_seconds=wait_seconds)

    async def check_at_most(self, key: Text, bound: int, *, at: Path = (), wait_seconds: float = 0) -> Verdict:
        """Tests whether a minimum has fallen to `bound`."""
        return await self.submit_query(queries.AtMost(key, bound, at=at), wait_seconds=wait_seconds)

    async def check_contains(self, key: Text, member: Text, *, at: Path = (), wait_seconds: float = 0) -> Verdict:
        """Tests whether a set or map has `member`."""
        return await self.submit_query(queries.Contains(key, member, at=at), wait_seconds=wait_seconds)

    async def get_progress(self, key: Text, *, at: Path = ()) -> int | Never | NotYetKnown:
        """Returns a lower bound of a value that has a cap, for display. Only a `max` can have no value."""
        return await self.submit_query(queries.Progress(key, at=at))

    async def get_top_scores(self, key: Text, count: int) -> list[int]:
        """Returns the `count` highest known scores of a map whose keyspace has `progress_top`, for display."""
        return await self.submit_query(queries.Top(key, count))

    async def count_members_above(self, key: Text, score: int) -> int:
        """Returns the number of members known to have more than `score`, up to the keyspace's limit."""
        return await self.submit_query(queries.Above(key, score))

    async def get_reached_members(self, key: Text, score: int) -> dict[bytes, int]:
        """Returns the members that are known to have reached `score`, reading as many pages as they take."""
        page = await self.get_reached_page(key, score)
        members = page.members
        while page.next_cursor is not None:
            page = await self.get_reached_page(key, score, page.next_cursor)
            members.update(page.members)
        return members

    async def get_reached_page(self, key: Text, score: int, cursor: str = "0", count: int | None = None) -> ReachedPage:
        """Returns at most `count` members that are known to have reached `score`. The first page is at `cursor` "0"."""
        return await self.submit_query(queries.Reached(key, score, cursor, count))

    async def get_leading_members(self, key: Text, score: int, count: int) -> dict[bytes, int]:
        """Returns the `count` highest members of a map that are known to have reached `score`, descending."""
        return (await self.submit_query(queries.Leaders(key, score, count))).members

    async def get_keyspace_top_scores(self, keyspace: str, count: int) -> list[int]:
        """Returns the `count` highest known scores of a ranked keyspace, for display."""
        return await RankedReader(self._table, self._session).get_top_scores(keyspace, count)

    async def count_keys_above(self, keyspace: str, score: int) -> int:
        """Returns the number of keys of a ranked keyspace that are known to have more than `score`."""
        return await RankedReader(self._table, self._session).count_keys_above(keyspace, score)

    async def get_standings_page(
        self,
        keyspace: str,
        score: int,
        *,
        descending: bool = False,
        cursor: str = "0",
        count: int = queries.DEFAULT_STANDINGS_COUNT,
    ) -> ReachedPage:
        """Returns the names of at most `count` keys that are known to have reached `score`, in order of their scores.

        A key whose score rises between two pages can be in both, or with `descending` in neither.
        """
        return await RankedReader(self._table, self._session).get_page(keyspace, score, descending, cursor, count)

    async def get_key_rank(self, key: Text, *, wait_seconds: float = 0) -> Rank | Never | NotYetKnown:
        """Returns the rank of `key` once its ranked keyspace is final in every shard, or `NEVER` if it has no score.

        Equal scores share the better rank.
        """
        return await RankedReader(self._table, self._session).get_key_rank(key, wait_seconds)

    async def get_filled_slots(self, key: Text) -> list[int]:
        """Returns the indexes of the slots that are known to be filled. Others may be filled too."""
        return await self.submit_query(queries.Filled(key))

    async def get_disputed_slots(self, key: Text) -> list[int]:
        """Returns the indexes of the slots that are known to hold two values. Others may too."""
        return await self.submit_query(queries.Disputed(key))

    async def get_outcome(self, key: Text, *, wait_seconds: float = 0) -> Sealed | Never | NotYetKnown:
        """Returns the values of a round once it is final without a conflict, or a ruling has won."""
        return await self.submit_query(queries.Outcome(key), wait_seconds=wait_seconds)

    async def get_final(
        self, key: Text, *, at: Path = (), unranked: bool = False, wait_seconds: float = 0
    ) -> Sealed | Conflict | NotYetKnown:
        """Returns the whole value of a final key, reading as many pages as it has.

        With `unranked`, it also reads a map with several tallies at their cap, whose order is no ranking.
        """
        return await self.submit_query(queries.Final(key, at=at, unranked=unranked), wait_seconds=wait_seconds)

    async def get_final_page(
        self,
        key: Text,
        cursor: int = 0,
        count: int | None = None,
        *,
        at: Path = (),
        unranked: bool = False,
        wait_seconds: float = 0,
    ) -> Page | Conflict | NotYetKnown:
        """Returns at most `count` elements of the value of a final key. The first page is at `cursor` 0."""
        return await self.submit_query(
            queries.FinalPage(key, cursor, count, at=at, unranked=unranked), wait_seconds=wait_seconds
        )

    async def get_rank(
        self, key: Text, member: Text, *, at: Path = (), wait_seconds: float = 0
    ) -> Rank | Never | NotYetKnown:
        """Returns the rank of `member` in a final leaderboard, or `NEVER` if the member is absent."""
        return await self.submit_query(queries.FinalRank(key, member, at=at), wait_seconds=wait_seconds)

    async def get_conflicts(self, key: Text, *, wait_seconds: float = 0) -> list[DisputedSlot] | NotYetKnown:
        """Returns the disputed slots of a final key. A sealed key has none."""
        return await self.submit_query(queries.Conflicts(key), wait_seconds=wait_seconds)

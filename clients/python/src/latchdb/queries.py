"""Queries as values, for `submit_query` and `submit_queries`. The type parameter of a query is that of its answer."""

from __future__ import annotations

from abc import ABC, abstractmethod
from dataclasses import KW_ONLY, dataclass
from typing import ClassVar, Generic, NoReturn, TypeVar, cast

from ._core.encoding import (
    MAX_CONDITION_DEPTH,
    MAX_CONDITION_THRESHOLDS,
    MAX_FEED_CURSOR_BYTES,
    MAX_NAME_BYTES,
    MAX_PAGE_COUNT,
    MAX_REACHED_CURSOR_BYTES,
    MAX_UINT32,
    MAX_UINT64,
    Path,
    Text,
    pack_signed,
    pack_target,
    pack_text,
    pack_unsigned,
    validate_range,
)
from .answers import (
    CONFLICT,
    NEVER,
    Conflict,
    DisputedSlot,
    FeedPage,
    Never,
    NotYetKnown,
    Page,
    Rank,
    ReachedPage,
    Sealed,
    Verdict,
    Yes,
)
from .errors import CommandError, ConflictError, NeverError, ProtocolError

_Answer_co = TypeVar("_Answer_co", covariant=True)

_AT_LEAST, _AT_MOST, _CONTAINS, _ALL_OF, _ANY_OF, _PROGRESS, _FILLED, _FINAL, _RANK, _CONFLICTS, _FEED = range(11)
_TOP, _REACHED, _ABOVE = range(11, 14)
_DISPUTED, _OUTCOME = 14, 15
_CURSOR_FLAG = 0x20
_COUNT_FLAG = 0x40
_UNRANKED_FLAG = 0x80
_DESCENDING_FLAG = 0x80
_LEADERS, _KEY_RANK, _RANKED, _FINAL_ABOVE = _TOP | 0x80, _RANK | 0x80, _ABOVE | 0x80, _ABOVE | 0x80

DEFAULT_FEED_COUNT = 100
DEFAULT_STANDINGS_COUNT = 1000


class Query(ABC, Generic[_Answer_co]):
    """The base class of queries."""

    _answer_types: ClassVar[tuple[type, ...]]

    @abstractmethod
    def pack_item(self) -> bytes:
        """Validates the fields and returns the packed form."""

    def convert_result(self, result: object) -> _Answer_co:
        """Returns the answer in a decoded result, or raises its error."""
        if isinstance(result, NeverError) and Never in self._answer_types:
            result = NEVER
        elif isinstance(result, ConflictError) and Conflict in self._answer_types:
            result = CONFLICT
        if isinstance(result, CommandError):
            raise result
        if not isinstance(result, self._answer_types):
            raise ProtocolError(f"a {type(self).__name__} query got an answer of type {type(result).__name__}")
        return cast("_Answer_co", result)

    def __bool__(self) -> NoReturn:
        raise TypeError("a query has no truth value: submit it to a client, and combine conditions with AllOf or AnyOf")


class Condition(Query[Verdict]):
    """A monotone predicate: once it holds, it holds permanently."""

    _answer_types = (Yes, Never, NotYetKnown)


@dataclass(frozen=True)
class AtLeast(Condition):
    """A number, or the member count of a set or map, has reached `bound`."""

    key: Text
    bound: int
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        return pack_target(_AT_LEAST, self.key, self.at) + pack_signed("bound", self.bound)


@dataclass(frozen=True)
class AtMost(Condition):
    """A minimum has fallen to `bound`."""

    key: Text
    bound: int
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        return pack_target(_AT_MOST, self.key, self.at) + pack_signed("bound", self.bound)


@dataclass(frozen=True)
class Contains(Condition):
    """A set or map has `member`."""

    key: Text
    member: Text
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        return pack_target(_CONTAINS, self.key, self.at) + pack_text("member", self.member)


@dataclass(frozen=True, init=False)
class _Combination(Condition):
    _tag: ClassVar[int]
    operands: tuple[Condition, ...]

    def __init__(self, *operands: Condition) -> None:
        object.__setattr__(self, "operands", operands)

    def pack_item(self) -> bytes:
        self._count_thresholds(depth=1)
        operand_count = pack_unsigned("operand count", len(self.operands))
        return bytes([self._tag]) + operand_count + b"".join(operand.pack_item() for operand in self.operands)

    def _count_thresholds(self, depth: int) -> int:
        """Also validates the nesting and the count."""
        validate_range("condition depth", depth, 1, MAX_CONDITION_DEPTH)
        threshold_count = 0
        for operand in self.operands:
            if not isinstance(operand, Condition):
                raise TypeError(f"an operand must be a Condition, not {type(operand).__name__}")
            threshold_count += operand._count_thresholds(depth + 1) if isinstance(operand, _Combination) else 1
        return validate_range("threshold count", threshold_count, 1, MAX_CONDITION_THRESHOLDS)


class AllOf(_Combination):
    """Every operand holds. There must be at least one."""

    _tag = _ALL_OF


class AnyOf(_Combination):
    """At least one operand holds."""

    _tag = _ANY_OF


@dataclass(frozen=True)
class Progress(Query[int | Never | NotYetKnown]):
    """A lower bound of a value that has a cap. It is for display: the true value may be higher.

    The answer is an `int`, except for a `max` that has no value.
    """

    _answer_types = (int, Never, NotYetKnown)
    key: Text
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        return pack_target(_PROGRESS, self.key, self.at)


@dataclass(frozen=True)
class Top(Query[list[int]]):
    """The `count` highest known scores of a map whose keyspace has `progress_top`, descending."""

    _answer_types = (list,)
    key: Text
    count: int

    def pack_item(self) -> bytes:
        return pack_target(_TOP, self.key) + pack_unsigned("count", self.count, 1, MAX_PAGE_COUNT)


@dataclass(frozen=True)
class Reached(Query[ReachedPage]):
    """At most `count` members of a map that are known to have reached `score`. The first page is at `cursor` "0"."""

    _answer_types = (ReachedPage,)
    key: Text
    score: int
    cursor: str = "0"
    count: int | None = None

    def pack_item(self) -> bytes:
        fields = pack_signed("score", self.score) + pack_text("cursor", self.cursor, MAX_REACHED_CURSOR_BYTES)
        if self.count is None:
            return pack_target(_REACHED | _CURSOR_FLAG, self.key) + fields
        count = pack_unsigned("count", self.count, 1, MAX_PAGE_COUNT)
        return pack_target(_REACHED | _CURSOR_FLAG | _COUNT_FLAG, self.key) + fields + count


@dataclass(frozen=True)
class Above(Query[int]):
    """The number of members of a map that are known to have more than `score`, up to the keyspace's limit."""

    _answer_types = (int,)
    key: Text
    score: int

    def pack_item(self) -> bytes:
        return pack_target(_ABOVE, self.key) + pack_signed("score", self.score)


@dataclass(frozen=True)
class Leaders(Query[ReachedPage]):
    """The `count` highest members of a map that are known to have reached `score`, descending."""

    _answer_types = (ReachedPage,)
    key: Text
    score: int
    count: int

    def pack_item(self) -> bytes:
        count = pack_unsigned("count", self.count, 1, MAX_PAGE_COUNT)
        return pack_target(_LEADERS, self.key) + pack_signed("score", self.score) + count


@dataclass(frozen=True, kw_only=True)
class ShardQuery(Query[_Answer_co]):
    """A query on the keys that a ranked keyspace has in one shard. The client's methods merge the answers of all shards."""

    shard_index: int

    def _pack_target(self, tag: int, name: Text) -> bytes:
        validate_range("shard_index", self.shard_index, 0, MAX_UINT32)
        return pack_target(tag, name) + pack_unsigned("shard_index", self.shard_index + 1)


@dataclass(frozen=True)
class ShardTop(ShardQuery[list[int]]):
    """The `count` highest known scores, descending."""

    _answer_types = (list,)
    keyspace: Text
    count: int

    def pack_item(self) -> bytes:
        count = pack_unsigned("count", self.count, 1, MAX_PAGE_COUNT)
        return self._pack_target(_RANKED, self.keyspace) + bytes([_TOP]) + count


@dataclass(frozen=True)
class ShardAbove(ShardQuery[int]):
    """The number of keys that are known to have more than `score`."""

    _answer_types = (int,)
    keyspace: Text
    score: int

    def pack_item(self) -> bytes:
        return self._pack_target(_RANKED, self.keyspace) + bytes([_ABOVE]) + pack_signed("score", self.score)


@dataclass(frozen=True)
class ShardFinalAbove(ShardQuery[int | NotYetKnown]):
    """The exact number of keys with more than `score`, once the keyspace is final."""

    _answer_types = (int, NotYetKnown)
    keyspace: Text
    score: int

    def pack_item(self) -> bytes:
        return self._pack_target(_RANKED, self.keyspace) + bytes([_FINAL_ABOVE]) + pack_signed("score", self.score)


@dataclass(frozen=True)
class ShardReached(ShardQuery[ReachedPage]):
    """The names of at most `count` keys that are known to have reached `score`, in order of their scores."""

    _answer_types = (ReachedPage,)
    keyspace: Text
    score: int
    cursor: str = "0"
    count: int = DEFAULT_STANDINGS_COUNT
    _: KW_ONLY
    descending: bool = False

    def pack_item(self) -> bytes:
        fields = [
            self._pack_target(_RANKED, self.keyspace),
            bytes([_REACHED | _CURSOR_FLAG | _COUNT_FLAG | (_DESCENDING_FLAG if self.descending else 0)]),
            pack_signed("score", self.score),
            pack_text("cursor", self.cursor, MAX_REACHED_CURSOR_BYTES),
            pack_unsigned("count", self.count, 1, MAX_PAGE_COUNT),
        ]
        return b"".join(fields)


@dataclass(frozen=True)
class ShardRank(ShardQuery[Rank | Never | NotYetKnown]):
    """The final rank of `key` within its own shard, or `NEVER` if it has no score."""

    _answer_types = (Rank, Never, NotYetKnown)
    key: Text

    def pack_item(self) -> bytes:
        return self._pack_target(_KEY_RANK, self.key)


@dataclass(frozen=True)
class Filled(Query[list[int]]):
    """The indexes of the slots that are known to be filled."""

    _answer_types = (list,)
    key: Text

    def pack_item(self) -> bytes:
        return pack_target(_FILLED, self.key)


@dataclass(frozen=True)
class Final(Query[Sealed | Conflict | NotYetKnown]):
    """The whole value of a final key. The client reads as many pages as it has.

    With `unranked`, it also reads a map with several tallies at their cap, whose order is no ranking.
    """

    _answer_types = (Sealed, Conflict, NotYetKnown)
    key: Text
    _: KW_ONLY
    at: Path = ()
    unranked: bool = False

    def pack_item(self) -> bytes:
        return pack_target(_FINAL | (_UNRANKED_FLAG if self.unranked else 0), self.key, self.at)

    def build_page_query(self, cursor: int) -> FinalPage:
        return FinalPage(self.key, cursor, at=self.at, unranked=self.unranked)


@dataclass(frozen=True)
class FinalPage(Query[Page | Conflict | NotYetKnown]):
    """At most `count` elements of the value of a final key. The first page is at `cursor` 0."""

    _answer_types = (Page, Conflict, NotYetKnown)
    key: Text
    cursor: int = 0
    count: int | None = None
    _: KW_ONLY
    at: Path = ()
    unranked: bool = False

    def pack_item(self) -> bytes:
        tag = _FINAL | _CURSOR_FLAG | (_UNRANKED_FLAG if self.unranked else 0)
        cursor = pack_unsigned("cursor", self.cursor, maximum=MAX_UINT64)
        if self.count is None:
            return pack_target(tag, self.key, self.at) + cursor
        count = pack_unsigned("count", self.count, 1, MAX_PAGE_COUNT)
        return pack_target(tag | _COUNT_FLAG, self.key, self.at) + cursor + count

    def convert_result(self, result: object) -> Page | Conflict | NotYetKnown:
        # A replica does not page a value that is not a collection.
        return super().convert_result(Page(result.value, None) if isinstance(result, Sealed) else result)


@dataclass(frozen=True)
class FinalRank(Query[Rank | Never | NotYetKnown]):
    """The rank of `member` in a final leaderboard, or `NEVER` if the member is absent."""

    _answer_types = (Rank, Never, NotYetKnown)
    key: Text
    member: Text
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        return pack_target(_RANK, self.key, self.at) + pack_text("member", self.member)


@dataclass(frozen=True)
class Conflicts(Query[list[DisputedSlot] | NotYetKnown]):
    """The disputed slots of a final key. A sealed key has none."""

    _answer_types = (list, NotYetKnown)
    key: Text

    def pack_item(self) -> bytes:
        return pack_target(_CONFLICTS, self.key)


@dataclass(frozen=True)
class Disputed(Query[list[int]]):
    """The indexes of the slots that are known to hold two values."""

    _answer_types = (list,)
    key: Text

    def pack_item(self) -> bytes:
        return pack_target(_DISPUTED, self.key)


@dataclass(frozen=True)
class Outcome(Query[Sealed | Never | NotYetKnown]):
    """The values of a round once it is final without a conflict, or a ruling has won.

    The answer is `NEVER` if the keyspace was sealed while a slot was empty.
    """

    _answer_types = (Sealed, Never, NotYetKnown)
    key: Text

    def pack_item(self) -> bytes:
        return pack_target(_OUTCOME, self.key)

    def build_page_query(self, cursor: int) -> _OutcomePage:
        return _OutcomePage(self.key, cursor)


@dataclass(frozen=True)
class _OutcomePage(Query[Page]):
    _answer_types = (Page,)
    key: Text
    cursor: int

    def pack_item(self) -> bytes:
        return pack_target(_OUTCOME | _CURSOR_FLAG, self.key) + pack_unsigned("cursor", self.cursor)


@dataclass(frozen=True)
class Feed(Query[FeedPage]):
    """At most `count` events of `trigger` that `group` has not acknowledged, after `cursor`."""

    _answer_types = (FeedPage,)
    trigger: str
    group: str
    _: KW_ONLY
    shard_index: int = 0
    shard_count: int = 1
    cursor: bytes = b""
    count: int = DEFAULT_FEED_COUNT

    def pack_item(self) -> bytes:
        shard_count = pack_unsigned("shard_count", self.shard_count, 1, MAX_UINT32)
        fields = [
            bytes([_FEED]),
            pack_text("trigger", self.trigger, MAX_NAME_BYTES),
            pack_text("group", self.group, MAX_NAME_BYTES),
            pack_unsigned("shard_index", self.shard_index, 0, self.shard_count - 1),
            shard_count,
            pack_text("cursor", self.cursor, MAX_FEED_CURSOR_BYTES),
            pack_unsigned("count", self.count, 1, MAX_PAGE_COUNT),
        ]
        return b"".join(fields)

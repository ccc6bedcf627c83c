"""Updates as values, for `submit_update` and `submit_updates`."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass

from ._core.encoding import (
    MAX_INT64,
    MAX_NAME_BYTES,
    MAX_RULING_BYTES,
    MAX_SLOT_VALUE_BYTES,
    MAX_UINT32,
    Path,
    Text,
    pack_signed,
    pack_target,
    pack_text,
    pack_unsigned,
    validate_range,
)

_TALLY, _INCREMENT, _MAX, _MIN, _ADD, _SCORE, _FILL, _SEAL, _FEED_ACK, _RULE = 0, 1, 3, 4, 5, 6, 7, 8, 9, 10


@dataclass(frozen=True, slots=True)
class Writer:
    """A source of counter increments. Its increments are sent only to its `region`, unless that is `"*"`."""

    writer_id: int
    region: str

    def __post_init__(self) -> None:
        validate_range("writer_id", self.writer_id, 0, MAX_INT64)


@dataclass(frozen=True, slots=True)
class Dot:
    """The identity of one increment. Sequences start at 1, and no two increments may share a dot."""

    writer: Writer
    sequence: int

    def __post_init__(self) -> None:
        validate_range("sequence", self.sequence, 1, MAX_INT64)


class Update(ABC):
    """The base class of updates."""

    __slots__ = ()

    @abstractmethod
    def pack_item(self) -> bytes:
        """Validates the fields and returns the packed form. That of an increment omits the dot."""


@dataclass(frozen=True, slots=True)
class Tally(Update):
    """Counts an event once, however often and wherever it is submitted."""

    key: Text
    event_id: Text
    amount: int = 1
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        event_id = pack_text("event_id", self.event_id, min_length=1)
        return pack_target(_TALLY, self.key, self.at) + event_id + pack_unsigned("amount", self.amount)


@dataclass(frozen=True, slots=True)
class Increment(Update):
    """Adds to a counter. Without a `dot`, the client assigns a new one each time the update is submitted."""

    key: Text
    amount: int = 1
    _: KW_ONLY
    at: Path = ()
    dot: Dot | None = None

    def pack_item(self) -> bytes:
        return pack_target(_INCREMENT, self.key, self.at) + pack_unsigned("amount", self.amount)


@dataclass(frozen=True, slots=True)
class Max(Update):
    """Raises a maximum."""

    key: Text
    value: int
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        return pack_target(_MAX, self.key, self.at) + pack_signed("value", self.value)


@dataclass(frozen=True, slots=True)
class Min(Update):
    """Lowers a minimum."""

    key: Text
    value: int
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        return pack_target(_MIN, self.key, self.at) + pack_signed("value", self.value)


@dataclass(frozen=True, slots=True)
class Add(Update):
    """Adds a member to a set."""

    key: Text
    member: Text
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        return pack_target(_ADD, self.key, self.at) + pack_text("member", self.member)


@dataclass(frozen=True, slots=True)
class Score(Update):
    """Submits a member's score to a top(k)."""

    key: Text
    member: Text
    score: int
    _: KW_ONLY
    at: Path = ()

    def pack_item(self) -> bytes:
        fields = pack_text("member", self.member) + pack_signed("score", self.score)
        return pack_target(_SCORE, self.key, self.at) + fields


@dataclass(frozen=True, slots=True)
class Fill(Update):
    """Writes a slot."""

    key: Text
    index: int
    value: Text

    def pack_item(self) -> bytes:
        return pack_target(_FILL, self.key) + _pack_slot(self.index, self.value)


def _pack_slot(index: int, value: Text) -> bytes:
    return pack_unsigned("index", index, maximum=MAX_UINT32) + pack_text("value", value, MAX_SLOT_VALUE_BYTES)


@dataclass(frozen=True, slots=True)
class Rule(Update):
    """Gives a value to each disputed slot of a key that is final in conflict. `slots` maps indexes to values."""

    key: Text
    slots: Mapping[int, Text]

    def pack_item(self) -> bytes:
        ruling = b"".join(_pack_slot(index, self.slots[index]) for index in sorted(self.slots))
        return pack_target(_RULE, self.key) + pack_text("ruling", ruling, MAX_RULING_BYTES, min_length=1)


@dataclass(frozen=True, slots=True)
class Seal(Update):
    """Closes a key of a sealable keyspace."""

    key: Text

    def pack_item(self) -> bytes:
        return pack_target(_SEAL, self.key)


@dataclass(frozen=True, slots=True)
class FeedAck(Update):
    """Records that `group` has handled the event of `trigger` for `key`."""

    trigger: str
    group: str
    key: Text

    def pack_item(self) -> bytes:
        names = pack_text("trigger", self.trigger, MAX_NAME_BYTES) + pack_text("group", self.group, MAX_NAME_BYTES)
        return pack_target(_FEED_ACK, self.key) + names


@dataclass(frozen=True, slots=True)
class Retry(Update):
    """An update of which an earlier attempt may have taken effect. It ends as acknowledged or unknown, never refused.

    It holds the dot of an increment, and can be pickled and submitted by another client.
    """

    update: Update
    is_dot_unique: bool = False
    """Whether a client assigned the dot, so that no other increment has it."""

    def pack_item(self) -> bytes:
        return self.update.pack_item()


@dataclass(frozen=True, slots=True)
class FillRetry(Retry):
    """The `Retry` of a `Fill` that followed acknowledged ones of its key, which may have closed the round.

    Any other update gets one too if it followed an acknowledged `Seal` of its key.
    """

    required_token: str = "new"
    """It is sent only to a replica whose state covers this session token, and so has those."""

"""The answers to queries. One that is neither a yes nor a no raises an exception when it is used as a boolean."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Final, NoReturn, TypeAlias, TypeVar

from .errors import ConflictError, NotYetKnownError, WrongTypeError

_T = TypeVar("_T")

FinalValue: TypeAlias = "int | list[bytes] | dict[bytes, FinalValue] | None"
"""A number; the slots or set members; the entries of a map, top(k) or record, in order; or an unwritten max or min."""


@dataclass(frozen=True)
class Yes:
    """The condition holds, permanently."""


@dataclass(frozen=True)
class Never:
    """The condition can never hold, because a key is final."""

    def __bool__(self) -> bool:
        return False


@dataclass(frozen=True)
class NotYetKnown:
    """The answer is not decided at this replica. It does not mean no."""

    def __bool__(self) -> NoReturn:
        raise NotYetKnownError(
            "the answer is not yet known, which does not mean no: compare it with latchdb.YES or latchdb.NOT_YET_KNOWN"
        )


@dataclass(frozen=True)
class Conflict:
    """The key is final, and a slot holds two values. `get_conflicts` lists them."""

    def __bool__(self) -> NoReturn:
        raise ConflictError("the key is final, and a slot holds two values: test the answer with isinstance")


YES: Final = Yes()
NEVER: Final = Never()
NOT_YET_KNOWN: Final = NotYetKnown()
CONFLICT: Final = Conflict()

Verdict: TypeAlias = Yes | Never | NotYetKnown


@dataclass(frozen=True)
class _ValueAnswer:
    value: FinalValue

    def get_integer(self) -> int:
        """Returns the value of a tally, counter, max or min."""
        return self._check_type(int)

    def get_list(self) -> list[bytes]:
        """Returns the slot values in index order, or the members of a set in byte order."""
        return self._check_type(list)

    def get_entries(self) -> dict[bytes, FinalValue]:
        """Returns the entries of a map, top(k) or record. Those of a leaderboard are in rank order."""
        return self._check_type(dict)

    def _check_type(self, expected_type: type[_T]) -> _T:
        if not isinstance(self.value, expected_type):
            raise WrongTypeError(
                f"the final value is of type {type(self.value).__name__}, not {expected_type.__name__}"
            )
        return self.value


@dataclass(frozen=True)
class Sealed(_ValueAnswer):
    """The whole value of a final key, which is the same on every replica."""


@dataclass(frozen=True)
class Page(_ValueAnswer):
    """A part of the value of a final key. `next_cursor` is `None` on the last page."""

    next_cursor: int | None


@dataclass(frozen=True)
class ReachedPage:
    """Names, each with a lower bound of its score, in the order of the query. `next_cursor` is `None` on the last page."""

    members: dict[bytes, int]
    next_cursor: str | None


@dataclass(frozen=True)
class Rank:
    """The position of a member or a key in a final leaderboard. The best `rank` is 1."""

    rank: int
    score: int


@dataclass(frozen=True)
class DisputedSlot:
    """A slot of a final key that holds several values. The `candidates` are in byte order."""

    index: int
    candidates: list[bytes]


@dataclass(frozen=True)
class FeedEvent:
    """A key for which a trigger has fired. `event_id` is the same on every replica: use it as an idempotency key."""

    key: bytes
    event_id: str
    position: int | None = None
    """For a trigger with `first`, the key's position among the winners, from 1. With `rank_at_most`, its rank."""


@dataclass(frozen=True)
class FeedPage:
    """Unacknowledged events, and the cursor that follows them."""

    cursor: bytes
    events: list[FeedEvent]

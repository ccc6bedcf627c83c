"""Exceptions. For an update, every `CommandError` except `UnknownOutcomeError` means that it has no effect."""

from __future__ import annotations

import re
from typing import TYPE_CHECKING, ClassVar

if TYPE_CHECKING:
    from .updates import Retry


class LatchdbError(Exception):
    """The base class of this package's exceptions."""


class NotYetKnownError(LatchdbError):
    """A not-yet-known answer was used as a boolean."""


class ProtocolError(LatchdbError):
    """A replica's reply violates the protocol."""


class CommandError(LatchdbError):
    """An error with one of the protocol's codes."""

    code: ClassVar[str]
    is_transient: ClassVar[bool] = False
    """Whether the same request may succeed later or at another replica. The client has already retried it."""

    def __init__(self, message: str, reason: str | None = None) -> None:
        super().__init__(message)
        self.message = message
        """For people. Its wording may change."""
        self.reason = reason
        """The reason code of a transient error or an `ExpiredError`, such as `memory_limit`, if it has one."""

    def __str__(self) -> str:
        return f"{self.code} {self.message}" + (f" [reason={self.reason}]" if self.reason else "")


class RefusedError(CommandError):
    """No replica accepted the update or answered the query."""

    code = "REFUSED"
    is_transient = True


class UnknownOutcomeError(CommandError):
    """The update may or may not take effect."""

    code = "UNKNOWN"
    is_transient = True
    retry: Retry | None = None
    """Pass it to `submit_update`. It counts at most once with the original, whereas a new increment counts again.

    It is `None` if a later attempt got a permanent error such as `SEALED`, so that no retry can tell the outcome.
    """


class LaggingError(CommandError):
    """Every reachable replica is behind the session."""

    code = "LAGGING"
    is_transient = True


class NoSessionError(CommandError):
    """A query had no session. This client always sends one."""

    code = "NOSESSION"


class NeverError(CommandError):
    """The wire form of the answer `NEVER`. Queries return that answer instead of raising."""

    code = "NEVER"


class SealedError(CommandError):
    """The key is final, and its value does not contain the update."""

    code = "SEALED"


class ConflictError(CommandError):
    """The answer `CONFLICT` was used as a boolean. It is also the wire form of that answer."""

    code = "CONFLICT"


class RetiredError(CommandError):
    """The keyspace has been retired."""

    code = "RETIRED"


class WrongTypeError(CommandError):
    """The operation or path does not fit the keyspace's type."""

    code = "WRONGTYPE"


class WrongRegionError(CommandError):
    """The keyspace's home region, or the writer's region, is unreachable."""

    code = "WRONGREGION"
    is_transient = True


class OverloadedError(CommandError):
    """The replicas are at a queue or memory limit."""

    code = "OVERLOADED"
    is_transient = True


class NoAuthError(CommandError):
    """The access token is missing or invalid, or the replica's certificate is not trusted."""

    code = "NOAUTH"


class NoPermissionError(CommandError):
    """The access token lacks a right."""

    code = "NOPERM"


class InvalidRequestError(CommandError, ValueError):
    """An argument is malformed or exceeds a limit."""

    code = "ERR"


class ExpiredError(CommandError):
    """The writer of a caller's dot was never issued, or the dot is forgotten. An earlier call may have counted."""

    code = "EXPIRED"


class DuplicateError(CommandError):
    """A caller's dot has counted, for an increment that is too old to be compared with this one."""

    code = "DUPLICATE"


class MovedError(CommandError):
    """The key belongs to another shard. This client sends each key to its own."""

    code = "MOVED"


class CrossSlotError(CommandError):
    """A request has keys of several shards. This client divides such a request."""

    code = "CROSSSLOT"


class BatchError(LatchdbError):
    """Some updates of a batch were not acknowledged. All others were."""

    def __init__(self, failures: dict[int, CommandError]) -> None:
        super().__init__(failures)
        self.failures = failures
        """The error of each unacknowledged update, by its index in the batch."""

    def __str__(self) -> str:
        index, error = next(iter(self.failures.items()))
        return f"{len(self.failures)} of the updates were not acknowledged; the first, at index {index}: {error}"

    def list_retries(self) -> list[Retry]:
        """Returns the updates whose outcome is unknown and that have a retry, for `submit_updates`."""
        return [
            error.retry for error in self.failures.values() if isinstance(error, UnknownOutcomeError) and error.retry
        ]


ERROR_TYPES: tuple[type[CommandError], ...] = (
    RefusedError,
    UnknownOutcomeError,
    LaggingError,
    NoSessionError,
    NeverError,
    SealedError,
    ConflictError,
    RetiredError,
    WrongTypeError,
    WrongRegionError,
    OverloadedError,
    NoAuthError,
    NoPermissionError,
    InvalidRequestError,
    ExpiredError,
    DuplicateError,
    MovedError,
    CrossSlotError,
)
"""Indexed by the code's number in a `BATCH` reply."""

_REASON_SUFFIX = re.compile(r" \[reason=([a-z0-9_]+)\]\Z")
# The two texts of `awaiting_finality` never change, and have no suffix.
_FINALITY_TEXTS = (
    "the key is closed and not yet final, or not yet read from disk; retry the same update",
    "no ruling on the key has won yet, because seals are waiting; retry the same ruling",
)


def decode_error(error_type: type[CommandError], text: str) -> CommandError:
    """Divides the `text` that follows an error's code into its message and its reason."""
    if (error_type.is_transient or error_type is ExpiredError) and (suffix := _REASON_SUFFIX.search(text)):
        return error_type(text[: suffix.start()], suffix[1])
    return error_type(text, "awaiting_finality" if text in _FINALITY_TEXTS else None)


def parse_error(text: str) -> CommandError:
    """Parses the text of a RESP error. Text that starts with no known code is an `InvalidRequestError`."""
    code, _, message = text.partition(" ")
    for error_type in ERROR_TYPES:
        if error_type.code == code:
            return decode_error(error_type, message)
    return InvalidRequestError(text)

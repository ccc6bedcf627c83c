"""Assigns dots to counter increments.

Other replicas forward an increment to the one that issued its writer, so each address has its own writers. To keep
sequences consecutive in each home region, so does each keyspace. No sequence is ever used for two increments.
"""

from __future__ import annotations

import math
import threading
import time

from ..errors import (
    CommandError,
    ExpiredError,
    InvalidRequestError,
    LaggingError,
    ProtocolError,
    RefusedError,
    UnknownOutcomeError,
)
from ..updates import Dot, Writer
from .batch import AdminRequest
from .process_local import ProcessLocal
from .transport import Address

ANY_REGION = "*"
_CREATE_SPANNING_WRITER_REQUEST = AdminRequest({"request": "create_spanning_writer"})
CREATE_WRITER_REQUEST = AdminRequest({"request": "create_writer"})
# The reasons that concern a key or its keyspace. A new writer would get them too.
_KEY_SPECIFIC_REASONS = ("keyspace_unavailable", "not_admitted", "lagging", "earlier_update", "awaiting_finality")
# Such a refusal retires only a writer of this age, whose owner may have changed. Each new writer evicts an old one.
_MIN_RETIREMENT_AGE_SECONDS = 30.0
# A writer whose keyspace may not have existed is replaced at this age, since that keyspace may need a spanning one.
_PROVISIONAL_WRITER_SECONDS = 1.0


def parse_writer(result: object) -> Writer:
    """Converts the result of `CREATE_WRITER_REQUEST`, or raises its error."""
    match result:
        case CommandError():
            raise result
        case {"writer": {"writer_id": str(writer_id), "region": str(region)}} if writer_id.isdecimal():
            return Writer(int(writer_id), region)
    raise ProtocolError(f"unexpected reply {result!r:.64} to create_writer")


class DotAllocator:
    """The sequences of one writer. It is thread-safe."""

    def __init__(self, writer: Writer) -> None:
        self._writer = writer
        self._created_at = time.monotonic()
        self._last_sequence = 0
        self._retirement_time = math.inf
        self._lock = threading.Lock()

    @property
    def is_retired(self) -> bool:
        """Whether later increments need another writer."""
        return time.monotonic() >= self._retirement_time

    def allocate_dot(self) -> Dot:
        with self._lock:
            self._last_sequence += 1
            return Dot(self._writer, self._last_sequence)

    def record_failure(self, error: CommandError) -> None:
        """Retires the writer, if it or its owner may be the cause of `error`."""
        is_key_failure = error.reason in _KEY_SPECIFIC_REASONS
        if isinstance(error, RefusedError | UnknownOutcomeError | ExpiredError) and (
            not is_key_failure or time.monotonic() - self._created_at >= _MIN_RETIREMENT_AGE_SECONDS
        ):
            self._retirement_time = -math.inf
        elif isinstance(error, InvalidRequestError | LaggingError):
            self._retirement_time = min(self._retirement_time, self._created_at + _PROVISIONAL_WRITER_SECONDS)


class WriterRegistry:
    def __init__(self) -> None:
        # After a fork, two processes that shared a writer would give one dot to different increments.
        self._allocators: ProcessLocal[dict[tuple[Address, str, bytes], DotAllocator]] = ProcessLocal(dict)
        self._spanning_keyspaces: frozenset[bytes] = frozenset()

    def get_writer_request(self, keyspace: bytes) -> AdminRequest:
        return _CREATE_SPANNING_WRITER_REQUEST if keyspace in self._spanning_keyspaces else CREATE_WRITER_REQUEST

    def record_spanning_keyspaces(self, result: object) -> None:
        """The `result` of a request for a writer names the keyspaces that survive a region."""
        match result:
            case {"writer": {"spanning_keyspaces": list(names)}}:
                self._spanning_keyspaces = frozenset(str(name).encode() for name in names)

    def find_allocator(self, address: Address, region: str, keyspace: bytes) -> DotAllocator | None:
        """`region` is the one to which `address` leads now."""
        allocator = self._allocators.get_value().get((address, region, keyspace))
        return None if allocator is None or allocator.is_retired else allocator

    def add_writer(self, address: Address, region: str, keyspace: bytes, writer: Writer) -> DotAllocator:
        allocator = self._allocators.get_value()[address, region, keyspace] = DotAllocator(writer)
        return allocator

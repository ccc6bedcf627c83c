"""Assigns dots to counter increments.

Replicas store applied dots as intervals, in the table of the region that accepted them. To keep one interval per
writer, each keyspace has its own writer (keyspaces may have different home regions), and refused dots are used again.
"""

from __future__ import annotations

import threading

from ..errors import CommandError, ProtocolError
from ..updates import Dot, Writer
from .batch import AdminRequest
from .process_local import ProcessLocal

CREATE_WRITER_REQUEST = AdminRequest({"request": "create_writer"})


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
        self._last_sequence = 0
        self._released_dots: list[Dot] = []
        self._lock = threading.Lock()

    def allocate_dot(self) -> Dot:
        with self._lock:
            if self._released_dots:
                return self._released_dots.pop()
            self._last_sequence += 1
            return Dot(self._writer, self._last_sequence)

    def release_dot(self, dot: Dot) -> None:
        """Call it only if every attempt with `dot` has been refused."""
        with self._lock:
            self._released_dots.append(dot)


class WriterRegistry:
    def __init__(self) -> None:
        # After a fork, two processes that shared a writer would give one dot to different increments.
        self._allocators: ProcessLocal[dict[tuple[str, bytes], DotAllocator]] = ProcessLocal(dict)

    def find_allocator(self, region: str, keyspace: bytes) -> DotAllocator | None:
        return self._allocators.get_value().get((region, keyspace))

    def add_writer(self, writer: Writer, keyspace: bytes) -> DotAllocator:
        """Returns the allocator for `keyspace`, which has another writer if a concurrent call added one first."""
        return self._allocators.get_value().setdefault((writer.region, keyspace), DotAllocator(writer))

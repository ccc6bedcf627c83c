"""State that a forked child must not take over from its parent: writers, sockets, and locks that a thread may hold."""

from __future__ import annotations

import os
from collections.abc import Callable
from typing import Generic, TypeAlias, TypeVar

_T = TypeVar("_T")

ProcessIdentity: TypeAlias = tuple[int, int]

_fork_depth = 0


def _increment_fork_depth() -> None:
    global _fork_depth
    _fork_depth += 1


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(after_in_child=_increment_fork_depth)


def get_process_identity() -> ProcessIdentity:
    """Returns a value that differs from that of every ancestor of this process.

    The process ID alone can equal an ancestor's, after reuse or in a new PID namespace. The fork depth alone misses a
    fork by C code that runs no Python fork handlers.
    """
    return os.getpid(), _fork_depth


class ProcessLocal(Generic[_T]):
    """A value that each process creates for itself on first use. It is thread-safe."""

    def __init__(self, create_value: Callable[[], _T]) -> None:
        self._create_value = create_value
        self._values: dict[ProcessIdentity, _T] = {}

    def get_value(self) -> _T:
        identity = get_process_identity()
        value = self._values.get(identity)
        return self._values.setdefault(identity, self._create_value()) if value is None else value

"""A `Client` remains usable in both processes after a fork."""

from __future__ import annotations

import multiprocessing
import os
import sys
from pathlib import Path
from types import FrameType
from typing import TYPE_CHECKING

import pytest
from support import FAULT_OPTIONS, WAIT_SECONDS, seal_and_read

import latchdb
from latchdb.testing import LocalCluster

if TYPE_CHECKING:
    from _typeshed import TraceFunction

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")

FORK_CONTEXT = multiprocessing.get_context("fork")


@pytest.mark.parametrize("is_process_id_reused", [False, True])
def test_forked_processes_do_not_share_dots_or_sockets(
    cluster: LocalCluster, name: str, monkeypatch: pytest.MonkeyPatch, is_process_id_reused: bool
) -> None:
    with latchdb.Client(cluster.list_addresses("eu"), FAULT_OPTIONS) as client:
        client.increment_counter(f"shots:{name}")
        parent_process_id = os.getpid()

        def run_child() -> None:
            if is_process_id_reused:
                monkeypatch.setattr(os, "getpid", lambda: parent_process_id)
            client.increment_counter(f"shots:{name}", 10)

        children = [FORK_CONTEXT.Process(target=run_child) for _ in range(3)]
        for child in children:
            child.start()
        client.increment_counter(f"shots:{name}", 100)
        for child in children:
            child.join()
        assert [child.exitcode for child in children] == [0, 0, 0]
        assert seal_and_read(client, f"shots:{name}") == 131


def test_child_does_not_inherit_a_held_lock(cluster: LocalCluster, name: str) -> None:
    """Forks at every line that the calls reach in a module that has a lock."""
    modules = Path(latchdb.__file__).parent.rglob("*.py")
    file_names = {str(path) for path in modules if "threading.Lock" in path.read_text()}
    visited_lines: set[tuple[str, int]] = set()

    def send_requests() -> None:
        client.join_session(client.export_session())
        client.increment_counter(f"shots:{name}")

    def fork_at_line(frame: FrameType, _event: str, _argument: object) -> TraceFunction:
        line = (frame.f_code.co_filename, frame.f_lineno)
        if line[0] in file_names and line not in visited_lines:
            visited_lines.add(line)
            child = FORK_CONTEXT.Process(target=send_requests, daemon=True)
            child.start()
            child.join(WAIT_SECONDS)
            assert child.exitcode == 0, f"the child that was forked at {line} has failed or is blocked"
        return fork_at_line

    with latchdb.Client(cluster.list_addresses("eu"), FAULT_OPTIONS) as client:
        send_requests()
        sys.settrace(fork_at_line)
        try:
            send_requests()
        finally:
            sys.settrace(None)
        assert visited_lines
        assert seal_and_read(client, f"shots:{name}") == 2 + len(visited_lines)

"""Threads that share a blocking client, and therefore its requests."""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor

from support import FAULT_OPTIONS, seal_and_read

import latchdb
from latchdb.testing import LocalCluster


def test_each_thread_gets_its_own_outcome_and_token(cluster: LocalCluster, name: str) -> None:
    def increment_and_read(index: int) -> object:
        session, key = client.create_session(), f"shots:{name}-{index % 4}"
        try:
            session.increment_counter(key)
        except latchdb.SealedError:
            return latchdb.NEVER
        assert session.export_session() != "new"
        return session.check_at_least(key, 1)

    with latchdb.Client(cluster.list_addresses("eu"), FAULT_OPTIONS) as client, ThreadPoolExecutor(32) as executor:
        seal_and_read(client, f"shots:{name}-0")
        assert list(executor.map(increment_and_read, range(400))) == [latchdb.NEVER, *[latchdb.YES] * 3] * 100
        assert [seal_and_read(client, f"shots:{name}-{index}") for index in range(4)] == [0, 100, 100, 100]

"""Routing of requests, and the size of session tokens, in a region that has learners."""

from __future__ import annotations

import asyncio
import json
import os
from typing import Any

import pytest
from support import SCHEMA_FILE, wait_until

import latchdb
from latchdb.testing import LocalCluster, start_cluster


def get_status(cluster: LocalCluster, address: str) -> dict[str, Any]:
    return dict(json.loads(cluster.run_command("status", "--json", "--address", address)))


def test_updates_bypass_a_preferred_learner() -> None:
    with start_cluster(SCHEMA_FILE, ["eu", "us"], arguments=["--replicas-per-region", "7"]) as cluster:

        def list_learners() -> list[str]:
            return [
                address for address in cluster.list_addresses("eu") if not get_status(cluster, address)["is_origin"]
            ]

        wait_until(lambda: len(list_learners()) == 1, "one replica is a learner")
        learner = list_learners()[0]
        with latchdb.Client([learner, *cluster.list_addresses("eu")]) as client:

            def bypasses_learner() -> bool:
                previous_count = get_status(cluster, learner)["counters"]["acknowledged_updates"]
                client.increment_counter("shots:a")
                return bool(get_status(cluster, learner)["counters"]["acknowledged_updates"] == previous_count)

            wait_until(bypasses_learner, "an update bypasses the learner")


def test_queries_spread_over_a_large_region_on_failover() -> None:
    with start_cluster(SCHEMA_FILE, ["eu", "us"], arguments=["--replicas-per-region", "7"]) as cluster:
        cluster.run_action("kill", "eu-1")
        for _ in range(40):
            with latchdb.Client(cluster.list_addresses("eu", "us")) as client:
                for _ in range(3):
                    client.check_at_least("shots:a", 1)

        def count_used_replicas(addresses: list[str]) -> int:
            return sum(get_status(cluster, address)["counters"]["queries"] > 0 for address in addresses)

        assert count_used_replicas(cluster.list_addresses("eu")[1:]) >= 4
        assert count_used_replicas(cluster.list_addresses("us")) == 0


def test_updates_avoid_an_origin_that_has_left_one_unanswered(cluster: LocalCluster) -> None:
    options = latchdb.ClientOptions(request_timeout_seconds=60, silence_timeout_seconds=60)

    async def write_around_paused_origin() -> None:
        async with latchdb.AsyncClient(cluster.list_addresses("eu"), options) as client:
            await client.increment_counter("shots:a")
            cluster.run_action("pause", "eu-1")
            try:
                updates = [asyncio.ensure_future(client.increment_counter("shots:a"))]
                while not (await asyncio.wait(updates, timeout=0.1, return_when=asyncio.FIRST_COMPLETED))[0]:
                    updates.append(asyncio.ensure_future(client.increment_counter("shots:a")))
                assert not updates[0].done()
            finally:
                cluster.run_action("resume", "eu-1")
            await asyncio.gather(*updates)

    asyncio.run(write_around_paused_origin())


def test_session_that_only_writes_drops_retired_streams(cluster: LocalCluster) -> None:
    [address] = cluster.list_addresses("eu-1")
    with latchdb.Client(address) as client:
        # Each restart closes three streams, which would add about 36 characters.
        for _ in range(8):
            cluster.run_action("restart", "eu-2")
            client.increment_counter("shots:a")

        def is_token_compact() -> bool:
            client.increment_counter("shots:a")
            return len(client.export_session()) < 200

        wait_until(is_token_compact, "the token has under 200 characters")


@pytest.mark.skipif("LATCHDB_LONG_TESTS" not in os.environ, reason="takes minutes, and runs 60 replicas")
def test_token_stays_under_400_bytes_through_100_restarts() -> None:
    with (
        start_cluster(SCHEMA_FILE, ["eu", "us"], arguments=["--replicas-per-region", "30"]) as cluster,
        latchdb.Client(cluster.list_addresses("eu")) as client,
    ):
        lengths = []
        for index in range(100):
            # The first twelve replicas of a region take turns as its nine origins.
            cluster.run_action("restart", f"{['eu', 'us'][index % 2]}-{1 + index // 2 % 12}")
            for _ in range(20):
                client.increment_counter("shots:a")
                lengths.append(len(client.export_session()))
        print(f"the median token has {sorted(lengths)[len(lengths) // 2]} bytes, and the longest {max(lengths)}")
        assert max(lengths) < 400

"""The selection of addresses, with scripted replicas."""

from __future__ import annotations

import asyncio
from collections.abc import Coroutine
from typing import cast

import pytest

import latchdb
from latchdb._core.batch import Reply, Request
from latchdb._core.connection import ReplicaIdentity
from latchdb._core.query_flow import connect_replica, run_queries
from latchdb._core.routing import Router
from latchdb._core.session import Session
from latchdb._core.shard_table import ShardTable
from latchdb._core.transport import Address, Transport
from latchdb.queries import Filled

# The name of a replica is its region, its shard and a number. Shard 1 has no replica in eu, which answers the listing.
NAMES = ["eu-0-0", "us-0-0", *(f"us-1-{number}" for number in range(18))]
LISTING = {
    "map": [{"cluster_id": "0", "last_slot": 8191}, {"cluster_id": "1", "last_slot": 16383}],
    "region": "eu",
    "replicas": [
        {
            "name": name,
            "region": name[:2],
            "shard": int(name[3]),
            "resp_address": f"{name}:1",
            "spanning": False,
            "is_ready": None,
        }
        for name in NAMES
    ],
}


class ScriptedConnection:
    def __init__(self, name: str) -> None:
        self._name = name

    def get_identity(self) -> ReplicaIdentity:
        return ReplicaIdentity(int(self._name[3]), self._name[:2], self._name, is_sharded=True)

    async def exchange_request(self, request: Request, deadline: float) -> Reply:
        return Reply([{"shards": LISTING}])

    def release_connection(self) -> None:
        pass


class ScriptedTransport:
    def __init__(self) -> None:
        self.time = 0.0
        self.failed_addresses: list[str] = []
        self.tasks: list[asyncio.Task[None]] = []

    def get_time(self) -> float:
        return self.time

    async def sleep_for(self, seconds: float) -> None:
        self.time += seconds

    def start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self.tasks.append(asyncio.create_task(coroutine))
        return self.tasks[-1]

    async def wait_for_any(
        self, tasks: list[asyncio.Task[None]], timeout_seconds: float | None
    ) -> set[asyncio.Task[None]]:
        return (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]

    async def acquire_connection(self, address: Address, deadline: float) -> ScriptedConnection:
        if str(address) in self.failed_addresses:
            raise ConnectionRefusedError
        return ScriptedConnection(str(address).removesuffix(":1"))


def test_addresses_of_a_remote_shard_are_replaced_once_all_have_failed() -> None:
    async def run_steps() -> None:
        transport = ScriptedTransport()
        table = ShardTable(["eu-0-0:1", "us-0-0:1"], latchdb.ClientOptions(), cast("Transport", transport))
        await table.discover_shards()
        shard = table.shards[1]

        async def refresh_addresses() -> None:
            transport.time += 10
            await table.discover_shards()
            await asyncio.gather(*transport.tasks)

        for _ in range(2):
            addresses = shard.router.addresses
            transport.failed_addresses += addresses[:-1]
            assert isinstance(await connect_replica(shard.router), ReplicaIdentity)
            await refresh_addresses()
            assert shard.router.addresses == addresses

            transport.failed_addresses += addresses[-1:]
            assert isinstance(await connect_replica(shard.router), latchdb.RefusedError)
            await refresh_addresses()
            assert len(set(shard.router.addresses) - set(transport.failed_addresses)) == len(addresses)

    asyncio.run(run_steps())


@pytest.mark.parametrize(
    ("answering_name", "expected_regions"), [("us-0-0", "eu eu eu us"), ("eu-0-3", "eu eu eu us eu")]
)
def test_query_tries_another_region_once_after_three_lagging_replies(
    monkeypatch: pytest.MonkeyPatch, answering_name: str, expected_regions: str
) -> None:
    transport, regions = ScriptedTransport(), []

    async def exchange_request(connection: ScriptedConnection, request: Request, deadline: float) -> Reply:
        regions.append(connection.get_identity().region)
        if connection.get_identity().name == answering_name:
            return Reply([latchdb.RetiredError("the query has reached this replica")])
        transport.time += 2
        return Reply([latchdb.LaggingError("scripted")])

    monkeypatch.setattr(ScriptedConnection, "exchange_request", exchange_request)
    addresses = [f"{region}-0-{number}:1" for region in ("eu", "us") for number in range(6)]
    router, query = Router(addresses, latchdb.ClientOptions(), cast("Transport", transport)), Filled("rounds:1")
    with pytest.raises(latchdb.RetiredError):
        asyncio.run(run_queries(router, Session(), [query], [query.pack_item()], 0))
    assert regions == expected_regions.split()

"""Connecting despite slow or failed name lookups, silent addresses, and a busy event loop."""

from __future__ import annotations

import asyncio
import socket
import sys
import time
from dataclasses import dataclass, field, replace
from typing import Any

import pytest
from support import SCHEMA_FILE, ClientFactory

import latchdb
from latchdb.testing import LocalCluster, start_cluster

ADDRESS = "db.invalid:1"


@dataclass
class FakeResolver:
    """Resolves every name to `ports` on loopback."""

    ports: list[int] = field(default_factory=list)
    delay_seconds: float = 0

    def resolve_address(self, *_arguments: object, **_options: object) -> list[Any]:
        time.sleep(self.delay_seconds)
        if not self.ports:
            raise socket.gaierror(socket.EAI_AGAIN, "no DNS server")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in self.ports]


def get_first_port(cluster: LocalCluster) -> int:
    return int(cluster.list_addresses("eu-1")[0].rpartition(":")[2])


@pytest.fixture
def resolver(cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> FakeResolver:
    fake_resolver = FakeResolver([get_first_port(cluster)])
    monkeypatch.setattr(socket, "getaddrinfo", fake_resolver.resolve_address)
    return fake_resolver


def test_connects_after_a_slow_lookup_and_during_a_dns_outage(
    cluster: LocalCluster, create_client: ClientFactory, resolver: FakeResolver, name: str
) -> None:
    resolver.delay_seconds = 5
    client = create_client([ADDRESS], latchdb.ClientOptions(request_timeout_seconds=60))
    client.increment_counter(f"shots:{name}")
    resolver.ports, resolver.delay_seconds = [], 0
    cluster.run_action("restart", "eu-1")
    assert client.check_at_least(f"shots:{name}", 1) is latchdb.YES


def test_repeats_the_lookup_after_a_rejection_at_a_cached_address(
    cluster: LocalCluster, create_client: ClientFactory, resolver: FakeResolver, name: str
) -> None:
    client = create_client([ADDRESS])
    client.increment_counter(f"shots:{name}")
    with start_cluster(SCHEMA_FILE, ["eu"]) as other_cluster:
        own_ports, resolver.ports = resolver.ports, [get_first_port(other_cluster)]
        cluster.run_action("kill", "eu-1")
        with pytest.raises(latchdb.InvalidRequestError, match="is in cluster"):
            client.check_at_least(f"shots:{name}", 1)
        cluster.run_action("restart", "eu-1")
        resolver.ports, resolver.delay_seconds = own_ports, 0.5
        assert client.check_at_least(f"shots:{name}", 1) is latchdb.YES


def test_verifies_a_host_name_with_a_final_dot(create_client: ClientFactory, resolver: FakeResolver) -> None:
    with start_cluster(SCHEMA_FILE, ["eu"], arguments=["--tls"]) as secure_cluster:
        resolver.ports = [get_first_port(secure_cluster)]
        options = replace(secure_cluster.build_client_options(), request_timeout_seconds=60)
        assert create_client("localhost.:1", options).check_at_least("shots:unwritten", 1) is latchdb.NOT_YET_KNOWN


@pytest.mark.skipif(sys.platform != "linux", reason="Linux drops the SYN to a listener whose backlog is full")
def test_skips_silent_and_refusing_addresses_of_a_name(create_client: ClientFactory, resolver: FakeResolver) -> None:
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as silent_socket,
        socket.socket() as queued_socket,
        socket.socket() as refusing_socket,
    ):
        queued_socket.connect(silent_socket.getsockname())
        refusing_socket.bind(("127.0.0.1", 0))
        resolver.ports[:0] = [silent_socket.getsockname()[1], refusing_socket.getsockname()[1]]
        client = create_client([ADDRESS], latchdb.ClientOptions(max_retry_count=0, connect_timeout_seconds=10))
        assert client.check_at_least("shots:unwritten", 1) is latchdb.NOT_YET_KNOWN


def test_new_async_client_answers_many_queries_that_keep_its_loop_busy(cluster: LocalCluster) -> None:
    options = latchdb.ClientOptions(request_timeout_seconds=120, max_retry_count=0)

    async def run_queries() -> None:
        async with latchdb.AsyncClient(cluster.list_addresses("eu"), options) as client:
            answers = asyncio.gather(*(client.check_at_least(f"shots:{index}", 1) for index in range(30_000)))
            # On any machine, the first iteration of the loop then exceeds the timeout.
            asyncio.get_running_loop().call_soon(time.sleep, options.connect_timeout_seconds)
            assert set(await answers) == {latchdb.NOT_YET_KNOWN}

    asyncio.run(run_queries())

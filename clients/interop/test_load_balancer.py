"""deploy/haproxy.cfg in front of a cluster with TLS. Only its addresses, name servers and certificate path are replaced."""

from __future__ import annotations

import contextlib
import http.client
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
import redis

from latchdb.testing import LocalCluster, start_cluster

DIRECTORY = Path(__file__).parent


@contextlib.contextmanager
def run_haproxy(cluster: LocalCluster) -> Iterator[tuple[int, int]]:
    """Yields its RESP and HTTP ports."""
    with (
        socket.create_server(("127.0.0.1", 0)) as resp_socket,
        socket.create_server(("127.0.0.1", 0)) as http_socket,
        socket.socket(type=socket.SOCK_DGRAM) as name_server,
    ):
        name_server.bind(("127.0.0.1", 0))
        replacements = {
            "bind [::]:7379 v4v6": f"bind fd@{resp_socket.fileno()}",
            "bind [::]:7380 v4v6": f"bind fd@{http_socket.fileno()}",
            "/etc/haproxy/latchdb-ca.pem": str(cluster.build_client_options().ca_file),
            "parse-resolv-conf": f"nameserver silent 127.0.0.1:{name_server.getsockname()[1]}",
        }
        for replica in cluster.list_replicas():
            check_port = replica.http_address.rpartition(":")[2]
            replacements[f"{replica.name}.example.com:7379"] = f"{replica.resp_address} port {check_port}"
            replacements[f"{replica.name}.example.com:7380"] = f"{replica.http_address} port {check_port}"
        text = (DIRECTORY.parents[1] / "deploy/haproxy.cfg").read_text()
        for original, replacement in replacements.items():
            assert original in text
            text = text.replace(original, replacement)
        assert "example.com" not in text
        (path := cluster.directory / "haproxy.cfg").write_text(text)
        descriptors = [resp_socket.fileno(), http_socket.fileno()]
        # With -dW, a warning about the configuration is an error.
        subprocess.run(["haproxy", "-dW", "-c", "-f", path], pass_fds=descriptors, check=True)
        with subprocess.Popen(["haproxy", "-f", path], pass_fds=descriptors) as process:
            try:
                yield resp_socket.getsockname()[1], http_socket.getsockname()[1]
            finally:
                process.kill()


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_balances_clients_and_moves_them_off_a_replica_that_is_not_ready() -> None:
    with (
        start_cluster(DIRECTORY / "conformance/schema.toml", ["eu"], arguments=["--tls"]) as cluster,
        run_haproxy(cluster) as (resp_port, http_port),
    ):
        options = cluster.build_client_options()

        def open_client() -> Any:  # noqa: ANN401 (redis-py does not type its replies)
            return redis.Redis(
                "127.0.0.1", resp_port, password=options.auth_token, ssl=True, ssl_ca_certs=str(options.ca_file)
            )

        def find_next_replica() -> str:
            with open_client() as new_client:
                return str(new_client.info()["replica"])

        def list_used_replicas() -> set[str]:
            return {find_next_replica() for _ in range(6)}

        connection = http.client.HTTPSConnection(
            "127.0.0.1", http_port, context=options.build_ssl_context(), timeout=60
        )
        with contextlib.closing(connection):
            connection.request("GET", "/health")
            assert connection.getresponse().status == 200

        for fault, recovery in [("partition", "heal"), ("kill", "restart")]:
            wait_until(lambda: len(list_used_replicas()) == 3)
            with open_client() as client:
                name = client.info()["replica"]
                others = {"eu-1", "eu-2", "eu-3"} - {name}
                cluster.run_action(fault, name, *([",".join(others)] if fault == "partition" else []))
                wait_until(lambda: client.info()["replica"] in others)  # noqa: B023 (it is called in this iteration)
                assert client.execute_command("TALLY", "wins:ada", fault) == b"OK"
                assert list_used_replicas() <= others
            cluster.run_action(recovery, *([name] if fault == "kill" else []))

        # HAProxy closes a connection when it marks its replica as down, so three closed ones show that none is up.
        wait_until(lambda: len(list_used_replicas()) == 3)
        clients: dict[str, Any] = {}
        while len(clients) < 3:
            client = open_client()
            if clients.setdefault(client.info()["replica"], client) is not client:
                client.close()
        connections = [client.connection_pool.get_connection() for client in clients.values()]
        cluster.run_action("partition", *clients)
        for client, idle_connection in zip(clients.values(), connections, strict=True):
            with client, pytest.raises(redis.ConnectionError):
                idle_connection.can_read(timeout=60)
        assert list_used_replicas() == set(clients)

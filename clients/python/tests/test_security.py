"""TLS, access tokens, and the separation of clusters."""

from __future__ import annotations

import ssl
from collections.abc import Iterator
from dataclasses import replace

import pytest
from support import SCHEMA_FILE, SINGLE_ATTEMPT_OPTIONS, ClientFactory, seal_and_read

import latchdb
from latchdb.testing import LocalCluster, start_cluster


@pytest.fixture(scope="module")
def secure_cluster() -> Iterator[LocalCluster]:
    with start_cluster(SCHEMA_FILE, ["eu"], arguments=["--tls"]) as started_cluster:
        yield started_cluster


def test_works_over_tls_with_a_token(secure_cluster: LocalCluster, create_client: ClientFactory, name: str) -> None:
    client = create_client(secure_cluster.list_addresses(), secure_cluster.build_client_options())
    client.submit_updates([latchdb.Increment(f"shots:{name}")] * 20_000)
    assert seal_and_read(client, f"shots:{name}") == 20_000


@pytest.mark.parametrize("auth_token", [None, "invalid-secret"])
def test_missing_or_invalid_token_is_rejected(
    secure_cluster: LocalCluster, create_client: ClientFactory, auth_token: str | None
) -> None:
    options = replace(secure_cluster.build_client_options(), auth_token=auth_token)
    with pytest.raises(latchdb.NoAuthError) as raised:
        create_client(secure_cluster.list_addresses(), options).tally_event("wins:ada", "match-1")
    assert "invalid-secret" not in str(raised.value)


def test_token_without_the_write_right_is_rejected(secure_cluster: LocalCluster, create_client: ClientFactory) -> None:
    auth_token = (secure_cluster.directory / "deployment/secrets/monitor.token").read_text().strip()
    options = replace(secure_cluster.build_client_options(), auth_token=auth_token)
    with pytest.raises(latchdb.NoPermissionError):
        create_client(secure_cluster.list_addresses(), options).increment_counter("shots:ada")


def test_untrusted_certificate_is_rejected(secure_cluster: LocalCluster, create_client: ClientFactory) -> None:
    options = latchdb.ClientOptions(ssl_context=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    with pytest.raises(latchdb.NoAuthError, match="certificate verify failed"):
        create_client(secure_cluster.list_addresses(), options).get_progress("wins:ada")


def test_cleartext_connection_to_a_tls_port_names_tls(
    secure_cluster: LocalCluster, create_client: ClientFactory
) -> None:
    with pytest.raises(latchdb.CommandError, match="TLS"):
        create_client(secure_cluster.list_addresses(), SINGLE_ATTEMPT_OPTIONS).get_progress("wins:ada")


def test_session_of_another_cluster_is_rejected(
    secure_cluster: LocalCluster, client: latchdb.Client, create_client: ClientFactory, name: str
) -> None:
    client.tally_event(f"wins:{name}", "match-1")
    secure_client = create_client(secure_cluster.list_addresses(), secure_cluster.build_client_options())
    foreign_session = secure_client.create_session(client.export_session())
    with pytest.raises(latchdb.InvalidRequestError, match="cluster"):
        foreign_session.get_progress(f"wins:{name}")
    with pytest.raises(latchdb.InvalidRequestError, match="cluster"):
        foreign_session.tally_event(f"wins:{name}", "match-1")
    assert secure_client.get_progress(f"wins:{name}") == 0
    with pytest.raises(latchdb.InvalidRequestError, match="cluster"):
        secure_client.join_session(client.export_session())

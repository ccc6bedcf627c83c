"""TLS and credentials on every connection that has a local server with TLS."""

import base64
import ssl
import subprocess

import pytest
from local_servers import reserve_port, start_nats, start_postgres, wait_until
from queue_to_ledger import query_rows
from servers import Connector, NatsBroker, WebhookServer
from test_sinks import build_sink, build_webhook_sink, fire_prizes, list_pending_events
from test_sources import WIN, build_source, encode_message

from latchdb.testing import start_cluster


@pytest.fixture
def certificate_file(tmp_path):
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout server.key -out server.crt -subj /CN=test"
    extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run([*command.split(), *extensions], cwd=tmp_path, check=True, capture_output=True)
    return tmp_path / "server.crt"


@pytest.fixture
def tls_webhook(certificate_file):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(certificate_file, certificate_file.with_suffix(".key"))
    with WebhookServer(context) as server:
        yield server


def test_prize_is_paid_through_authenticated_tls_connections(tmp_path, schema_file, certificate_file, tls_webhook):
    key_file, secret_file = certificate_file.with_suffix(".key"), tmp_path / "secret"
    secret = base64.b32encode(b"0123456789").decode()
    secret_file.write_text(secret + "\n")
    with (
        start_cluster(schema_file, arguments=["--tls"]) as cluster,
        start_nats(
            tmp_path, reserve_port(), "--tls", "--tlscert", certificate_file, "--tlskey", key_file, "--auth", secret
        ) as nats_url,
        start_postgres(reserve_port(), certificate_file, key_file, arguments=["--ssl=on"]) as postgres_url,
    ):
        settings = f', ca_file = "{certificate_file}", token_file = "{secret_file}"'
        broker = NatsBroker(nats_url, settings, token=secret, tls=ssl.create_default_context(cafile=certificate_file))
        broker.publish_payloads([encode_message(id=index, winner="ada") for index in range(3)])
        ledger = f'postgres = {{ url = "{postgres_url}", table = "prizes", ca_file = "{certificate_file}" }}'
        config = build_source(broker, WIN) + build_webhook_sink(tls_webhook.url, settings=settings)
        config += build_sink(ledger, "veteran").replace("payout", "ledger")
        options = cluster.build_client_options()
        cluster_settings = f'ca_file = "{options.ca_file}"\ntoken_file = "{tmp_path}/token"'

        (tmp_path / "token").write_text(secret)
        with Connector(tmp_path, cluster.list_addresses(), config, cluster_settings) as connector:
            assert connector.process.wait(60) == 1
            assert "rejected the connection" in connector.read_log()

        (tmp_path / "token").write_text(options.auth_token)
        with Connector(tmp_path, cluster.list_addresses(), config, cluster_settings) as connector:
            [request] = wait_until(lambda: tls_webhook.requests, "the webhook is called")
            assert request.headers["Authorization"] == f"Bearer {secret}"
            assert wait_until(lambda: query_rows(postgres_url, "SELECT key FROM prizes"), "a row exists") == [
                ("wins:ada",)
            ]
            assert secret not in connector.read_log() and options.auth_token not in connector.read_log()


def test_webhook_with_an_unknown_certificate_gets_nothing(client, start_connector, tls_webhook):
    fire_prizes(client, ["wins:ada"])
    connector = start_connector(build_webhook_sink(tls_webhook.url + "?secret=hidden"))
    wait_until(lambda: connector.list_failing_components() == ["sinks.payout.destination"], "the sink is unhealthy")
    assert "certificate" in connector.read_log() and "hidden" not in connector.read_log()
    assert (tls_webhook.requests, len(list_pending_events(client))) == ([], 1)

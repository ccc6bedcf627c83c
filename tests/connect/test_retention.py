"""Messages that a queue deletes before they are applied."""

import os
import time

import pytest
from local_servers import wait_until
from servers import NatsBroker
from test_sources import WIN, build_source, encode_message, wait_until_acknowledged

LOSSES = ["sources.matches.losses"]


def build_wins(start, end):
    return [encode_message(id=index, winner="ada") for index in range(start, end)]


def limit_stream(broker, **settings):
    broker.run_request(lambda jetstream: jetstream.delete_stream("MATCHES"))
    broker.run_request(lambda jetstream: jetstream.add_stream(name="MATCHES", subjects=["matches", "x"], **settings))


def wait_until_healthy(connector):
    wait_until(lambda: not connector.list_failing_components(), "the connector is healthy")
    return connector


def stop_connector(connector):
    connector.process.terminate()
    assert connector.process.wait() == 0


def assert_loss(connector, expected):
    wait_until(lambda: connector.get_metric("lost_messages") == expected, f"{expected} messages are reported as lost")
    wait_until(lambda: connector.list_failing_components() == LOSSES, "only the losses fail")


def test_loss_is_reported_by_each_instance_until_it_is_accepted(broker, client, start_connector):
    # The mock of Kafka retains 5 MiB of each of its 4 partitions.
    if isinstance(broker, NatsBroker):
        limit_stream(broker, max_bytes=20 << 20)
    config, total_count = build_source(broker, WIN), 0

    def exceed_retention():
        nonlocal total_count
        for index in range(total_count, total_count + 120):
            broker.publish_payloads([encode_message(id=index, winner="ada", details=os.urandom(300_000).hex())])
        total_count += 120

    def count_missing_wins():
        wait_until_acknowledged(broker)
        return total_count - client.get_progress("wins:ada")

    stop_connector(wait_until_healthy(start_connector(config)))
    exceed_retention()
    connector = start_connector(config)
    missing_count = count_missing_wins()
    assert missing_count > 0
    assert_loss(connector, missing_count)
    assert f"accepted_loss_count = {missing_count}" in connector.read_log()
    connector.process.kill()
    for accepted_count, expected in [(0, missing_count), (missing_count + 1, 0)]:
        connector = start_connector(f"{config}accepted_loss_count = {accepted_count}\n")
        wait_until(lambda: f"= {missing_count} in" in connector.read_log(), "the log has the count")
        assert_loss(connector, expected)
        stop_connector(connector)

    config += f"accepted_loss_count = {missing_count}\n"
    stop_connector(wait_until_healthy(start_connector(config)))
    exceed_retention()
    connector = start_connector(config)
    assert_loss(connector, count_missing_wins() - missing_count)


@pytest.mark.parametrize("broker", ["nats"], indirect=True)
@pytest.mark.parametrize("settings", [{"max_msgs": 200}, {"retention": "workqueue"}, {"retention": "interest"}])
def test_deletion_of_applied_messages_is_no_loss(broker, client, start_connector, settings):
    limit_stream(broker, **settings)
    connectors = [wait_until_healthy(start_connector(build_source(broker, WIN))) for _ in range(3)]
    for start in range(0, 6000, 200):
        broker.publish_payloads(build_wins(start, start + 200))
        if start == 3000:
            connectors.pop().process.kill()
        wait_until_acknowledged(broker)
    time.sleep(3)
    assert client.get_progress("wins:ada") == 6000
    assert [connector.get_metric("lost_messages") for connector in connectors] == [0, 0]


@pytest.mark.parametrize("broker", ["nats"], indirect=True)
def test_deletion_of_filtered_messages_is_no_loss(broker, start_connector):
    limit_stream(broker, max_msgs=5)
    settings = {"durable_name": "db", "filter_subject": "matches"}
    broker.run_request(lambda jetstream: jetstream.add_consumer("MATCHES", **settings))
    connector = wait_until_healthy(start_connector(build_source(broker, WIN)))
    for _ in range(3):
        for _ in range(4):
            broker.run_request(lambda jetstream: jetstream.publish("x", b""))
        time.sleep(4)
    assert connector.get_metric("lost_messages") == 0


@pytest.mark.parametrize("broker", ["nats"], indirect=True)
@pytest.mark.parametrize("retention", ["limits", "workqueue"])
def test_expiry_of_retried_messages_is_a_loss(broker, start_connector, retention):
    limit_stream(broker, max_age=3, duplicate_window=1, retention=retention)
    connector = wait_until_healthy(start_connector(build_source(broker, '{ key = "{key}", event_id = "{key}" }')))
    broker.publish_payloads([encode_message(key=key) for key in ["wins:ada", "cups:ada", "wins:bob", "cups:bob"]])
    wait_until(lambda: connector.get_metric("lost_messages") == 2, "the messages without a keyspace are lost")
    wait_until(lambda: "from sequence number 2 to 4" in connector.read_log(), "the log locates them")

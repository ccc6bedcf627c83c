"""A connector on a cluster of three shards."""

import pytest
from local_servers import wait_until
from test_sinks import VERDICT, build_webhook_sink, fire_prizes, wait_until_active, wait_until_handled
from test_sources import WIN, build_source, encode_message, wait_until_acknowledged

from latchdb.testing import start_cluster


@pytest.fixture
def cluster(schema_file):
    with start_cluster(schema_file, ["eu"], arguments=["--shards", "3"]) as cluster:
        yield cluster


@pytest.mark.parametrize("broker", ["nats"], indirect=True)
def test_messages_of_all_shards_become_prizes_once(broker, client, webhook, start_connector):
    broker.publish_payloads([encode_message(id=index, winner=f"p{index % 60}") for index in range(120)] * 2)
    start_connector(build_source(broker, WIN) + build_webhook_sink(webhook.url) + VERDICT)
    wait_until_acknowledged(broker)
    wait_until(lambda: len(webhook.requests) >= 60, "every prize is delivered")
    wait_until_handled(client)
    assert webhook.list_keys() == sorted(f"wins:p{index}" for index in range(60))


def test_other_shards_pay_while_that_of_the_heartbeats_is_down(cluster, client, webhook, start_connector):
    wait_until_active(start_connector(build_webhook_sink(webhook.url)))
    failed_shard = client.find_shard("connect_heartbeats:payer/prize")
    keys = sorted(f"wins:p{index}" for index in range(30))
    cluster.run_action("kill", f"shard-{failed_shard}")
    live_keys = fire_prizes(client, [key for key in keys if client.find_shard(key) != failed_shard])
    wait_until(lambda: webhook.list_keys() == live_keys, "the prizes of the other shards are delivered")
    cluster.run_action("restart", f"shard-{failed_shard}")
    fire_prizes(client, keys)
    wait_until(lambda: webhook.list_keys() == keys, "every prize is delivered once")


def test_keyspace_of_the_heartbeats_reaches_a_shard_that_was_down(cluster, client, webhook, start_connector):
    failed_shard = (client.find_shard("connect_heartbeats:payer/prize") + 1) % 3
    cluster.run_action("kill", f"shard-{failed_shard}")
    wait_until_active(start_connector(build_webhook_sink(webhook.url)))
    cluster.run_action("restart", f"shard-{failed_shard}")
    arguments = ("schema", "show", "--shard", str(failed_shard), "--address", cluster.list_addresses()[0])
    wait_until(lambda: "connect_heartbeats" in cluster.run_command(*arguments), "every shard has the keyspace", 15)


def test_health_fails_while_the_feed_of_one_shard_is_unreadable(cluster, client, webhook, start_connector):
    connector = start_connector(build_webhook_sink(webhook.url))
    wait_until_active(connector)
    failed_shard = (client.find_shard("connect_heartbeats:payer/prize") + 1) % 3
    cluster.run_action("kill", f"shard-{failed_shard}")

    def is_feed_failing():
        return any(component.endswith(".feed") for component in connector.list_failing_components())

    wait_until(is_feed_failing, "/health reports the unreadable feed", 20)
    keys = sorted(f"wins:p{index}" for index in range(30))
    live_keys = fire_prizes(client, [key for key in keys if client.find_shard(key) != failed_shard])
    wait_until(lambda: webhook.list_keys() == live_keys, "the prizes of the other shards are delivered")
    assert is_feed_failing()
    cluster.run_action("restart", f"shard-{failed_shard}")
    wait_until(lambda: not connector.list_failing_components(), "/health recovers")

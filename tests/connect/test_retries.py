"""The retry queue of a source, and its lag."""

from local_servers import wait_until
from test_sources import WIN, assert_progress, build_source, encode_message, wait_until_acknowledged


def test_failing_message_is_deferred_and_counts_later(broker, client, start_connector, run_schema_command, tmp_path):
    config = build_source(broker, WIN, '{ key = "{quest}:{winner}", event_id = "{id}", optional = true }')
    invalid_payload = encode_message(id=2, winner="ada", quest="scores")
    broker.publish_payloads([encode_message(id=1, winner="ada", quest="quests"), invalid_payload])
    broker.publish_payloads([encode_message(id=index, winner="bob") for index in range(100)])
    connector = start_connector(config)
    assert_progress(client, "wins:bob", 100)
    wait_until(lambda: connector.get_metric("lag_messages", "source") >= 2, "the source queue lags")
    wait_until_acknowledged(broker)
    wait_until(
        lambda: [connector.get_metric("lag_messages", queue) for queue in ["source", "retries"]] == [0, 2],
        "only the retry queue lags",
    )
    assert connector.get_metric("messages_total", "deferred") == 2
    wait_until(lambda: connector.list_failing_components() == ["sources.matches.updates"], "the source is unhealthy")
    assert_progress(client, "wins:ada", 0)

    connector.process.kill()
    (tmp_path / "quests.toml").write_text('keyspaces = { quests.type = "tally(3)", scores.type = "max" }')
    run_schema_command("apply", str(tmp_path / "quests.toml"))
    connector = start_connector(config)
    wait_until(lambda: connector.get_metric("messages_total", "dead_lettered"), "the other message is rejected")
    assert_progress(client, "quests:ada", 1)
    assert_progress(client, "wins:ada", 1)
    assert [message.payload for message in broker.read_messages("invalid")] == [invalid_payload]


def test_lag_grows_while_the_window_is_full(broker, cluster, start_connector):
    connector = start_connector(build_source(broker, WIN))
    wait_until(lambda: not connector.list_failing_components(), "the connector is healthy")
    cluster.run_action("kill", "eu-2", "eu-3")
    broker.publish_payloads([encode_message(id=index, winner="ada") for index in range(80_000)])
    wait_until(lambda: connector.get_metric("lag_messages") >= 80_000, "the lag has every message")

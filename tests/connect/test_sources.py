import json

import pytest
from local_servers import reserve_port, start_nats, wait_until
from servers import NatsBroker

import latchdb

WIN = '{ key = "wins:{winner}", event_id = "{id}" }'
SCORE = '{ key = "best:all", path = ["{winner}"], value = "{score}", optional = true }'
RESULT = """{ key = "results:{match_id}", index = 0, value = '{{"winner":"{winner}","round":"{round}","match":"{match_index}"}}' }"""


def build_source(broker, *updates):
    return f"[sources.matches]\n{broker.source}\nliterals = ['NA']\nupdates = [{', '.join(updates)}]\n"


def encode_message(**fields):
    return json.dumps(fields).encode()


def wait_until_acknowledged(broker):
    wait_until(lambda: broker.count_unacknowledged_messages() == 0, "every message is acknowledged")


def assert_progress(client, key, expected):
    client.check_at_least(key, expected, wait_seconds=30)
    assert client.get_progress(key) == expected


def test_duplicates_count_once(broker, client, start_connector):
    payloads = [encode_message(id=index, winner=f"å{index % 3}", game={"Score": index % 900}) for index in range(6000)]
    broker.publish_payloads(payloads + payloads[::7])
    start_connector(build_source(broker, WIN, '{ key = "best:all", path = ["{winner}"], value = "{game.score}" }'))
    wait_until_acknowledged(broker)
    for index in range(3):
        assert_progress(client, f"wins:å{index}", 2000)
        assert client.get_progress("best:all", at=f"å{index}") == 897 + index


def test_invalid_messages_become_dead_letters_without_effect(broker, client, start_connector):
    expected_reasons = {
        b"": "not a valid JSON object",
        b'{"id": 1, "winner": "ada"': "not a valid JSON object",
        b'{"id": 1, "winner": "\xe5"}': "not UTF-8",
        encode_message(id=2): 'field "winner" is missing',
        encode_message(id="null", winner="ada"): "marks a missing value",
        encode_message(id=" ", winner="ada"): "marks a missing value",
        '{"id": ["å"]}'.encode(): r'["\u{e5}"] is not a string',
        encode_message(id=1.5, winner="ada"): "1.5 is not a string or a 64-bit integer",
        b'{"id": [\r\n"Injected: header"], "winner": "ada"}': "is not a string or a 64-bit integer",
        encode_message(id=3, winner="ada", score="high"): '"high"',
        encode_message(id=4, winner="a" * 2000): "1024",
    }
    broker.publish_payloads([*expected_reasons, encode_message(id=5, winner="NA")])
    start_connector(build_source(broker, WIN, SCORE))
    wait_until_acknowledged(broker)
    dead_letters = broker.read_messages("invalid")
    assert sorted(message.payload for message in dead_letters) == sorted(expected_reasons)
    for message in dead_letters:
        assert expected_reasons[message.payload] in message.headers["Latchdb-Reason"]
    assert_progress(client, "wins:NA", 1)
    assert_progress(client, "wins:ada", 0)


def test_largest_invalid_message_is_stored_completely(broker, start_connector):
    payload = bytes(range(256)) * 4095 + b"x" * 206
    broker.publish_payloads([payload])
    start_connector(build_source(broker, WIN))
    wait_until_acknowledged(broker)
    parts = broker.read_messages("invalid")
    assert b"".join(part.payload for part in parts) == payload
    if isinstance(broker, NatsBroker):
        assert [part.headers["Latchdb-Range"] for part in parts] == ["0-524262/1048526", "524263-1048525/1048526"]


def encode_result(match_id, winner, match_index):
    return encode_message(match_id=match_id, winner=winner, round=1, match_index=match_index)


def test_late_result_is_a_dead_letter_and_no_win(broker, client, start_connector):
    start_connector(build_source(broker, RESULT))
    results = [encode_result(index, "ada", index) for index in range(2)]
    broker.publish_payloads(results)
    assert client.get_outcome("rounds:1", wait_seconds=60) == latchdb.Sealed([b"ada", b"ada"])
    wait_until_acknowledged(broker)
    late_result = encode_result(0, "bob", 0)
    broker.publish_payloads([*results, late_result])
    wait_until_acknowledged(broker)
    [dead_letter] = broker.read_messages("invalid")
    assert (dead_letter.payload, dead_letter.headers["Latchdb-Reason"].split()[0]) == (late_result, "SEALED")
    assert_progress(client, "wins:ada", 2)
    assert_progress(client, "wins:bob", 0)


def test_first_attempt_after_the_retirement_of_its_round_is_no_win(broker, client, start_connector, run_schema_command):
    run_schema_command("retire", "results", "--yes")
    broker.publish_payloads([encode_result(1, "bob", 0)])
    start_connector(build_source(broker, RESULT))
    wait_until_acknowledged(broker)
    [reason] = [message.headers["Latchdb-Reason"] for message in broker.read_messages("invalid")]
    assert reason.startswith("RETIRED")
    assert_progress(client, "wins:bob", 0)


def test_result_keeps_its_text_and_must_fit_the_rule(broker, client, start_connector):
    winners = ['eve","winner":"ada', "back\\slash\n\tå"]
    invalid_result = encode_result(2, "ada", 2)
    broker.publish_payloads([invalid_result, *(encode_result(index, winners[index], index) for index in range(2))])
    start_connector(build_source(broker, RESULT))
    assert client.get_outcome("rounds:1", wait_seconds=60) == latchdb.Sealed([name.encode() for name in winners])
    wait_until_acknowledged(broker)
    [dead_letter] = broker.read_messages("invalid")
    assert dead_letter.payload == invalid_result
    assert "index is 2: expected less than 2" in dead_letter.headers["Latchdb-Reason"]
    assert_progress(client, "wins:ada", 0)


def test_mistyped_field_is_no_hash_tag(broker, client, start_connector):
    broker.publish_payloads([encode_message(id=1, winner="ada", day=9)])
    start_connector(build_source(broker, '{ key = "wins:{{winner}}/{day}", event_id = "{id}" }'))
    wait_until_acknowledged(broker)
    assert_progress(client, "wins:{winner}/9", 0)
    [reason] = [message.headers["Latchdb-Reason"] for message in broker.read_messages("invalid")]
    assert reason.startswith("INVALID") and "write a field as {winner}" in reason


def test_missing_keyspace_is_retried_and_retired_one_is_late(
    broker, client, start_connector, run_schema_command, tmp_path
):
    config = build_source(broker, WIN, '{ key = "quests_{day}:{winner}", event_id = "{id}", optional = true }')
    connector = start_connector(config)
    broker.publish_payloads([encode_message(id=1, winner="ada", day=9)])
    wait_until(lambda: connector.get_metric("messages_total", "retried"), "the message is retried")
    broker.publish_payloads([encode_message(id=2, winner="ada")])
    assert_progress(client, "wins:ada", 1)
    wait_until(lambda: connector.list_failing_components() == ["sources.matches.updates"], "the source is unhealthy")
    connector.process.terminate()
    assert connector.process.wait() == 0
    assert "its keyspace does not exist yet" in connector.read_log()
    assert broker.count_unacknowledged_messages() > 0

    start_connector(config)
    (tmp_path / "quests.toml").write_text('keyspaces.quests_9.type = "tally(3)"')
    run_schema_command("apply", str(tmp_path / "quests.toml"))
    wait_until_acknowledged(broker)
    assert_progress(client, "quests_9:ada", 1)
    assert_progress(client, "wins:ada", 2)

    run_schema_command("retire", "quests_9", "--yes")
    broker.publish_payloads([encode_message(id=3, winner="ada", day=9)])
    wait_until_acknowledged(broker)
    [dead_letter] = broker.read_messages("invalid")
    assert dead_letter.headers["Latchdb-Reason"].startswith("RETIRED")
    assert_progress(client, "wins:ada", 3)


def test_keyspace_that_was_retired_before_the_start_is_late(broker, start_connector, run_schema_command):
    run_schema_command("retire", "bans", "--yes")
    broker.publish_payloads([encode_message(player="eve")])
    start_connector(build_source(broker, '{ key = "bans:{player}", value = 1 }'))
    wait_until_acknowledged(broker)
    assert [message.headers["Latchdb-Reason"].split()[0] for message in broker.read_messages("invalid")] == ["RETIRED"]


def test_source_follows_two_moves(broker, client, start_connector, run_schema_command, tmp_path):
    for source, destination in [("bans", "bans_v2"), ("bans_v2", "bans_v3")]:
        (tmp_path / "moved.toml").write_text(f'keyspaces.{destination} = {{ type = "max", progress_cap = 9 }}')
        run_schema_command("move", source, destination, "--schema", str(tmp_path / "moved.toml"), "--yes")
    broker.publish_payloads([encode_message(player="eve")])
    start_connector(build_source(broker, '{ key = "bans:{player}", value = 1 }'))
    wait_until_acknowledged(broker)
    assert_progress(client, "bans_v3:eve", 1)


def test_nothing_is_acknowledged_while_the_cluster_refuses(broker, cluster, client, start_connector):
    connector = start_connector(build_source(broker, WIN))
    wait_until(lambda: not connector.list_failing_components(), "the connector is healthy")
    cluster.run_action("kill", "eu-2", "eu-3")
    broker.publish_payloads([encode_message(id=index, winner="ada") for index in range(100)])
    wait_until(lambda: connector.get_metric("messages_total", "retried") >= 100, "every message has failed")
    assert broker.count_unacknowledged_messages() == 100
    connector.process.kill()
    cluster.run_action("restart", "eu-2", "eu-3")
    start_connector(build_source(broker, WIN))
    wait_until_acknowledged(broker)
    assert_progress(client, "wins:ada", 100)


def test_source_resumes_after_a_restart_of_nats(tmp_path, client, start_connector):
    port = reserve_port()
    with start_nats(tmp_path, port) as url:
        broker = NatsBroker(url)
        connector = start_connector(build_source(broker, WIN))
        wait_until(lambda: not connector.list_failing_components(), "the connector is healthy")
    wait_until(lambda: connector.list_failing_components() == ["sources.matches.queue"], "the queue is unhealthy")
    with start_nats(tmp_path, port):
        broker.publish_payloads([encode_message(id=1, winner="ada")])
        assert_progress(client, "wins:ada", 1)


@pytest.mark.parametrize("broker", ["nats"], indirect=True)
@pytest.mark.parametrize("setting", [{"max_deliver": 5}, {"ack_policy": "all"}])
def test_consumer_that_could_lose_messages_is_refused(broker, start_connector, setting):
    broker.run_request(lambda jetstream: jetstream.add_consumer("MATCHES", durable_name="db", **setting))
    broker.publish_payloads([encode_message(id=1, winner="ada")])
    connector = start_connector(build_source(broker, WIN))
    wait_until(lambda: "could lose messages" in connector.read_log(), "the consumer is refused")
    assert broker.count_unacknowledged_messages() == 1

import base64
import json
import signal
import threading

import psycopg
import pytest
from local_servers import reserve_port, start_postgres, wait_until
from queue_to_ledger import query_rows
from servers import Connector, ReceivedMessage, RequestProxy
from standardwebhooks import Webhook

import latchdb

VERDICT = 'verdict = { keyspace = "verdicts", ban_key = "bans:{suffix}" }\n'


def build_verdict(*key_layouts):
    return VERDICT.replace(" }", f", key_layouts = {json.dumps(key_layouts)} }}")


def build_sink(destination, trigger="prize"):
    return f'[sinks.payout]\ntrigger = "{trigger}"\ngroup = "payer"\n{destination}\n'


def build_webhook_sink(url, trigger="prize", settings=""):
    return build_sink(f'webhook = {{ url = "{url}"{settings} }}', trigger)


def fire_prizes(client, keys):
    client.submit_updates(latchdb.Tally(key, event_id) for key in keys for event_id in "12")
    return sorted(keys)


def list_pending_events(client, trigger="prize"):
    return client.create_feed_consumer(trigger, "payer").receive_events()


def wait_until_handled(client, trigger="prize"):
    wait_until(lambda: not list_pending_events(client, trigger), f"the events of {trigger} are acknowledged")


def wait_until_active(connector):
    wait_until(lambda: connector.get_metric("active_triggers"), "the connector is active")


def test_webhook_is_signed_and_has_the_event_id(client, webhook, start_connector, tmp_path):
    secret = "whsec_" + base64.b64encode(bytes(range(32))).decode()
    (tmp_path / "secret").write_text(secret + "\r\n", encoding="utf-8-sig")
    fire_prizes(client, ['wins:"Zoë"\r\n'.encode(), b"wins:\xff"])
    event_ids = {event.key: event.event_id for event in list_pending_events(client)}
    start_connector(build_webhook_sink(webhook.url, settings=f', secret_file = "{tmp_path}/secret"'))
    wait_until_handled(client)
    bodies = {
        request.headers["Idempotency-Key"]: Webhook(secret).verify(request.payload, dict(request.headers))
        for request in webhook.requests
    }
    assert bodies == {
        event_ids[key]: {"trigger": "prize", "key": json_key, "event_id": event_ids[key]}
        for key, json_key in [('wins:"Zoë"\r\n'.encode(), 'wins:"Zoë"\r\n'), (b"wins:\xff", {"base64": "d2luczr/"})]
    }


def test_failing_events_delay_no_other_and_are_not_acknowledged(client, webhook, start_connector):
    is_repaired = threading.Event()

    def select_status(event):
        if event["key"] == "wins:hangs":
            is_repaired.wait()
        return 200 if is_repaired.is_set() else {"wins:fails": 500, "wins:redirects": 302}.get(event["key"], 200)

    webhook.select_status = select_status
    failing_keys = fire_prizes(client, ["wins:fails", "wins:hangs", "wins:redirects"])
    start_connector(build_webhook_sink(webhook.url, settings=", timeout_ms = 600000"))
    wait_until(lambda: webhook.list_keys().count("wins:fails") >= 6, "the first series of attempts has ended")
    other_keys = fire_prizes(client, [f"wins:{index}" for index in range(2000)])
    wait_until(
        lambda: sorted(event.key.decode() for event in list_pending_events(client)) == failing_keys,
        "only the failing events are pending",
    )
    is_repaired.set()
    wait_until_handled(client)
    assert [key for key in webhook.list_keys() if key not in failing_keys] == other_keys
    assert webhook.list_keys().count("wins:hangs") == 1


@pytest.mark.parametrize("broker", ["nats"], indirect=True)
def test_oversized_event_leaves_its_destination_healthy(broker, client, start_connector):
    broker.run_request(lambda jetstream: jetstream.update_stream(name="EVENTS", subjects=["events"], max_msg_size=512))
    fire_prizes(client, ["wins:" + "a" * 900])
    connector = start_connector(build_sink(broker.sink))
    wait_until(lambda: connector.get_metric("events_total", "failed") > 6, "the feed has returned the event again")
    assert "sinks.payout.destination" not in connector.list_failing_components()


def test_events_of_rounds_carry_their_outcome(client, webhook, start_connector):
    start_connector(build_webhook_sink(webhook.url, "round_*"))
    for key, index, value in [("1", 0, "ada"), ("1", 1, "bob"), ("2", 0, "ada"), ("2", 0, "eve"), ("2", 1, "bob")]:
        client.fill_slot(f"rounds:{key}", index, value)
    client.get_conflicts("rounds:2", wait_seconds=30)
    client.submit_ruling("rounds:2", {0: "kim"})
    wait_until(lambda: len(webhook.requests) >= 3, "three events are delivered")
    events = [request.decode_json() for request in webhook.requests]
    assert sorted(
        (event["key"], event["trigger"], event.get("outcome"), event.get("conflicts")) for event in events
    ) == [
        ("rounds:1", "round_decided", ["ada", "bob"], None),
        ("rounds:2", "round_conflict", None, [{"index": 0, "candidates": ["ada", "eve"]}]),
        ("rounds:2", "round_decided", ["kim", "bob"], None),
    ]


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_two_instances_make_one_call_for_each_event_and_fail_over(client, webhook, start_connector, stop_signal):
    keys = fire_prizes(client, [f"wins:a{index}" for index in range(500)])
    connectors = [start_connector(build_webhook_sink(webhook.url)) for _ in range(2)]
    wait_until_handled(client)
    [leader] = [connector for connector in connectors if connector.get_metric("active_triggers")]
    leader.process.send_signal(stop_signal)
    keys += fire_prizes(client, [f"wins:b{index}" for index in range(500)])
    wait_until_handled(client)
    assert webhook.list_keys() == keys


def test_instance_that_cannot_reach_its_destination_is_replaced(client, webhook, start_connector):
    wait_until_active(start_connector(build_webhook_sink(f"http://127.0.0.1:{reserve_port()}/")))
    standby = start_connector(build_webhook_sink(webhook.url))
    keys = fire_prizes(client, ["wins:ada"])
    wait_until_handled(client)
    # A standby delivers an overdue event too, so the delivery alone does not prove the election.
    wait_until(lambda: "is active for shard 0" in standby.read_log(), "the standby is elected")
    assert webhook.list_keys() == keys


def test_standby_attempts_a_rejected_event_and_repeats_no_other(client, webhook, start_connector):
    webhook.select_status = lambda body: 400 if body["key"] == "wins:eve" else 200
    wait_until_active(start_connector(build_webhook_sink(webhook.url)))
    standby = start_connector(build_webhook_sink(webhook.url))
    fire_prizes(client, ["wins:eve"])
    wait_until(lambda: standby.get_metric("events_total", "failed"), "the standby has attempted the event")
    keys = fire_prizes(client, [f"wins:{index}" for index in range(20)])
    wait_until(lambda: len(list_pending_events(client)) == 1, "only the rejected event is pending")
    assert [key for key in webhook.list_keys() if key != "wins:eve"] == keys


def test_broker_receives_each_event(client, broker, start_connector):
    keys = fire_prizes(client, [f"wins:{index}" for index in range(100)])
    start_connector(build_sink(broker.sink))
    wait_until_handled(client)
    messages = broker.read_messages("events")
    assert sorted(message.decode_json()["key"] for message in messages) == keys
    assert all(message.headers["Idempotency-Key"] == message.decode_json()["event_id"] for message in messages)


def test_ledger_has_one_row_for_each_event_despite_two_active_instances(client, start_connector):
    with start_postgres(reserve_port()) as url:
        config = "[failover]\nenabled = false\n" + build_sink(f'postgres = {{ url = "{url}", table = "public.Order" }}')
        for _ in range(2):
            wait_until_active(start_connector(config))
        keys = fire_prizes(client, [f"wins:'); DROP TABLE x; --{index}" for index in range(300)])
        wait_until_handled(client)
        assert sorted(key for (key,) in query_rows(url, 'SELECT key FROM "Order"')) == keys

        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("""ALTER TABLE "Order" ADD CONSTRAINT no_eve CHECK (key <> 'wins:eve')""")
            fire_prizes(client, ["wins:eve", "wins:\0"])
            wait_until(lambda: [event.key for event in list_pending_events(client)] == [b"wins:eve"], "one is pending")
            connection.execute('ALTER TABLE "Order" DROP CONSTRAINT no_eve')
        wait_until_handled(client)
        assert query_rows(url, 'SELECT count(*), count(key) FROM "Order"') == [(302, 301)]


@pytest.mark.parametrize("broker", ["nats"], indirect=True)
def test_two_groups_publish_one_event_to_one_stream(client, broker, start_connector, run_schema_command, schema_file):
    schema_file.write_text(schema_file.read_text().replace('"payer"', '"payer", "mailer"'))
    run_schema_command("apply", str(schema_file), "--backfill")
    broker.run_request(lambda jetstream: jetstream.add_stream(name="PRIZES", subjects=["payer", "mailer"]))
    fire_prizes(client, ["wins:ada"])
    config = build_sink(broker.sink.replace("events", "payer")).replace("payout", "payer")
    connector = start_connector(config + config.replace("payer", "mailer"))
    wait_until(lambda: connector.get_metric("events_total", "delivered") == 2, "both sinks have delivered")
    assert len(broker.read_messages("payer")) == 2


def test_ledger_commits_durably_although_the_database_does_not_by_default(client, start_connector):
    with start_postgres(reserve_port(), arguments=["--synchronous-commit=off"]) as url:
        with psycopg.connect(url) as connection:
            connection.execute(
                "CREATE TABLE prizes (event_id text PRIMARY KEY, trigger text, key text, body jsonb, "
                "mode text DEFAULT current_setting('synchronous_commit'))"
            )
        fire_prizes(client, ["wins:ada"])
        start_connector(build_sink(f'postgres = {{ url = "{url}", table = "prizes" }}'))
        wait_until_handled(client)
        assert query_rows(url, "SELECT mode FROM prizes") == [("on",)]


def test_ban_withholds_later_prizes_of_a_paid_player(client, webhook, start_connector):
    fire_prizes(client, ["wins:ada", "wins:09/eve", "wins:kim"])
    client.raise_max("bans:eve", 1)
    verdict_keys = {event.key: f"verdicts:{event.event_id}" for event in list_pending_events(client)}
    client.fill_slot(verdict_keys[b"wins:kim"], 0, "withhold")
    connector = start_connector(build_webhook_sink(webhook.url, "*") + build_verdict("wins:{day}/{player}"))
    wait_until_handled(client)
    with pytest.raises(latchdb.SealedError):
        client.fill_slot(verdict_keys[b"wins:ada"], 0, "withhold")

    client.submit_updates([latchdb.Max("bans:ada", 1), latchdb.Tally("wins:ada", "3")])
    wait_until_handled(client, "veteran")
    assert [(event["trigger"], event["key"]) for event in (request.decode_json() for request in webhook.requests)] == [
        ("prize", "wins:ada")
    ]
    assert connector.get_metric("events_total", "withheld") == 3


def test_sink_for_each_key_layout_bans_exactly_the_players_with_a_slash(client, webhook, start_connector):
    client.submit_updates(latchdb.Max(f"bans:{player}", 1) for player in ["AC/DC", "eve"])
    keys = [f"wins:{day}{player}" for day in ["", "09/"] for player in ["AC/DC", "team/eve"]]
    client.submit_updates(latchdb.Tally(key, event_id) for key in keys for event_id in "123")
    name_sink = build_webhook_sink(webhook.url, "veteran").replace("payout", "names")
    verdict = build_verdict("wins:09/{player}", "wins:{player}")
    start_connector(build_webhook_sink(webhook.url) + verdict + name_sink + VERDICT.replace("suffix", "name"))
    for trigger in ["prize", "veteran"]:
        wait_until_handled(client, trigger)
    paid_events = {(event["trigger"], event["key"]) for event in map(ReceivedMessage.decode_json, webhook.requests)}
    assert {("prize", "wins:09/team/eve"), ("prize", "wins:team/eve"), ("veteran", "wins:team/eve")} <= paid_events
    assert not {("prize", "wins:09/AC/DC"), ("prize", "wins:AC/DC"), ("veteran", "wins:AC/DC")} & paid_events


def test_prize_with_a_final_verdict_is_paid_despite_a_later_ban(client, webhook, start_connector):
    webhook.select_status = lambda event: 503
    start_connector(build_webhook_sink(webhook.url) + VERDICT)
    fire_prizes(client, ["wins:ada"])
    wait_until(lambda: webhook.requests, "the first attempt has failed")
    client.raise_max("bans:ada", 1)
    request_count = len(webhook.requests)
    wait_until(lambda: len(webhook.requests) >= request_count + 2, "an attempt has begun after the ban")
    assert [event.key for event in list_pending_events(client)] == [b"wins:ada"]


@pytest.mark.parametrize("cluster", [["eu", "us"]], indirect=True)
def test_no_sink_proposes_to_pay_during_a_partition(cluster, client, webhook, start_connector):
    config = "[failover]\nenabled = false\n" + build_webhook_sink(webhook.url) + VERDICT
    with latchdb.Client(cluster.list_addresses("us")) as us_client:
        fire_prizes(client, ["wins:ada", "wins:eve"])
        us_client.join_session(client.export_session())
        verdict_keys = {event.key: f"verdicts:{event.event_id}" for event in list_pending_events(us_client)}
        ada_key, eve_key = verdict_keys[b"wins:ada"], verdict_keys[b"wins:eve"]
        cluster.run_action("partition", "eu", "us")
        us_client.raise_max("bans:eve", 1)
        for connector in [start_connector(config, region) for region in ["eu", "us"]]:
            wait_until(lambda: "sinks.payout.verdicts" in connector.list_failing_components(), "the verdicts wait")
        wait_until(lambda: us_client.get_filled_slots(eve_key), "us proposes to withhold the prize of eve")
        assert us_client.get_filled_slots(ada_key) == []
        assert [client.get_filled_slots(key) for key in (ada_key, eve_key)] == [[], []]
    assert webhook.requests == []
    cluster.run_action("heal")
    wait_until_handled(client)
    assert client.get_final(eve_key, wait_seconds=30) == latchdb.Sealed([b"withhold"])
    assert set(webhook.list_keys()) == {"wins:ada"}


@pytest.mark.parametrize("cluster", [["eu", "us"]], indirect=True)
def test_ban_on_one_side_of_a_partition_has_one_outcome(cluster, client, webhook, start_connector, tmp_path):
    config = "[failover]\nenabled = false\n" + build_webhook_sink(webhook.url) + VERDICT
    partition_lock, is_partitioned = threading.Lock(), threading.Event()

    def partition_before_proposal(request):
        """The sink of eu has then read that there is no ban. The value of a fill follows its length."""
        with partition_lock:
            if b"\x03pay" in request and not is_partitioned.is_set():
                cluster.run_action("partition", "eu", "us")
                is_partitioned.set()

    with (
        latchdb.Client(cluster.list_addresses("us")) as us_client,
        RequestProxy(cluster.list_addresses("eu")[0], partition_before_proposal) as proxy,
    ):
        fire_prizes(client, ["wins:eve"])
        us_client.join_session(client.export_session())
        [verdict_key] = [f"verdicts:{event.event_id}" for event in list_pending_events(us_client)]
        with Connector(tmp_path, [proxy.address], config):
            wait_until(lambda: client.get_filled_slots(verdict_key), "eu proposes to pay")
            assert is_partitioned.is_set()
            us_client.raise_max("bans:eve", 1)
            start_connector(config, "us")
            wait_until(lambda: us_client.get_filled_slots(verdict_key), "us proposes to withhold")
            cluster.run_action("heal")
            wait_until_handled(client)
    assert client.get_disputed_slots(verdict_key) == [0]
    assert webhook.requests == []


def test_sink_follows_moves_of_the_bans_and_the_verdicts(
    client, webhook, start_connector, run_schema_command, tmp_path
):
    client.raise_max("bans:eve", 1)
    for name, lattice_type in [("bans", "max"), ("verdicts", "slots(1)")]:
        (tmp_path / "moved.toml").write_text(f'keyspaces.{name}_v2.type = "{lattice_type}"')
        run_schema_command("move", name, f"{name}_v2", "--schema", str(tmp_path / "moved.toml"), "--yes")
    client.raise_max("bans_v2:kim", 1)
    fire_prizes(client, ["wins:ada", "wins:eve", "wins:kim"])
    start_connector(build_webhook_sink(webhook.url) + VERDICT)
    wait_until_handled(client)
    assert webhook.list_keys() == ["wins:ada"]


def test_ban_covers_a_hash_tag_that_colons_separate(client, webhook, start_connector):
    client.submit_updates(latchdb.Max(f"bans:{player}", 1) for player in ["eve", "solo"])
    fire_prizes(client, ["wins:{ada}:solo", "wins:{eve}:solo", "wins:solo:{eve}", "wins:{eve}ada"])
    start_connector(
        build_webhook_sink(webhook.url) + build_verdict("wins:{{{player}}}:{mode}", "wins:{mode}:{{{player}}}")
    )
    wait_until_handled(client)
    assert webhook.list_keys() == ["wins:{ada}:solo", "wins:{eve}ada"]


def test_key_with_two_possible_players_gets_no_verdict_if_only_one_is_banned(client, webhook, start_connector):
    client.raise_max("bans:ada", 1)
    fire_prizes(client, ["wins:{cup}:ada", "wins:{ada}:solo", "wins:{cup}:bob", "wins:{ada}:ada"])
    verdict_keys = {event.key: f"verdicts:{event.event_id}" for event in list_pending_events(client)}
    connector = start_connector(build_webhook_sink(webhook.url) + VERDICT)
    wait_until(lambda: len(list_pending_events(client)) <= 2, "the unambiguous events are handled")
    assert webhook.list_keys() == ["wins:{cup}:bob"]
    wait_until(lambda: "sinks.payout.verdicts" in connector.list_failing_components(), "the sink reports the others")
    assert {event.key for event in list_pending_events(client)} == {b"wins:{cup}:ada", b"wins:{ada}:solo"}
    client.fill_slot(verdict_keys[b"wins:{cup}:ada"], 0, "withhold")
    client.fill_slot(verdict_keys[b"wins:{ada}:solo"], 0, "pay")
    wait_until_handled(client)
    assert webhook.list_keys() == ["wins:{ada}:solo", "wins:{cup}:bob"]


def test_ledger_stores_quotes_and_backslashes_unchanged(client, start_connector):
    with start_postgres(reserve_port(), arguments=["--standard-conforming-strings=off"]) as url:
        keys = fire_prizes(client, ["wins:\\", "wins:\\'", "wins:''\\\\n", 'wins:"$1\n\\u0000é'])
        start_connector(build_sink(f'postgres = {{ url = "{url}", table = "prizes" }}'))
        wait_until_handled(client)
        assert sorted(query_rows(url, "SELECT key, body->>'key' FROM prizes")) == [(key, key) for key in keys]


def test_ledger_skips_a_read_only_host(client, start_connector):
    read_only_port = reserve_port()
    with (
        start_postgres(read_only_port, arguments=["--default-transaction-read-only=on"]),
        start_postgres(reserve_port()) as url,
    ):
        keys = fire_prizes(client, ["wins:ada"])
        shared_url = url.replace("@", f"@127.0.0.1:{read_only_port},")
        start_connector(build_sink(f'postgres = {{ url = "{shared_url}", table = "prizes" }}'))
        wait_until_handled(client)
        assert query_rows(url, "SELECT key FROM prizes") == [(keys[0],)]

"""Batches of ledger rows, and the rate limit of a webhook."""

import threading
import time

import psycopg
import pytest
from local_servers import reserve_port, start_postgres, wait_until
from queue_to_ledger import query_rows
from test_sinks import build_sink, build_webhook_sink, fire_prizes, list_pending_events, wait_until_handled

import latchdb

TABLE = "CREATE TABLE prizes (event_id text PRIMARY KEY, trigger text, key text UNIQUE, body jsonb)"
FAILING_KEYS = ["wins:1000", "wins:2000"]
FAULTS = {
    "constraint": "ALTER TABLE prizes ADD CONSTRAINT fault CHECK (key NOT IN ('wins:1000', 'wins:2000')); COMMIT",
    "lock": "INSERT INTO prizes (event_id, key) VALUES ('a', 'wins:1000'), ('b', 'wins:2000')",
    "other_error": """
        CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE insufficient_privilege; END';
        CREATE TRIGGER fault BEFORE INSERT ON prizes FOR EACH ROW WHEN (NEW.key IN ('wins:1000', 'wins:2000'))
        EXECUTE FUNCTION fail(); COMMIT""",
}
REPAIR = "ROLLBACK; ALTER TABLE prizes DROP CONSTRAINT IF EXISTS fault; DROP TRIGGER IF EXISTS fault ON prizes"


@pytest.mark.parametrize("fault", FAULTS)
def test_failing_row_holds_no_other_of_its_batch(client, start_connector, fault):
    with start_postgres(reserve_port()) as url, psycopg.connect(url, autocommit=True) as connection:
        connection.execute(TABLE)
        connection.execute(f"BEGIN; {FAULTS[fault]}")
        keys = fire_prizes(client, [f"wins:{index}" for index in range(3000)])
        start_connector(build_sink(f'postgres = {{ url = "{url}", table = "prizes" }}'))
        wait_until(
            lambda: sorted(event.key.decode() for event in list_pending_events(client)) == FAILING_KEYS,
            "only the failing rows are pending",
        )
        assert query_rows(url, "SELECT count(*) FROM prizes") == [(2998,)]
        connection.execute(REPAIR)
        wait_until_handled(client)
        assert sorted(key for (key,) in query_rows(url, "SELECT key FROM prizes")) == keys


def test_batches_shrink_if_their_rows_are_slow(client, start_connector):
    with start_postgres(reserve_port()) as url, psycopg.connect(url, autocommit=True) as connection:
        connection.execute(TABLE.replace("jsonb", "jsonb, delay text DEFAULT pg_sleep(0.05)::text"))
        fire_prizes(client, [f"wins:{index}" for index in range(1000)])
        start_connector(build_sink(f'postgres = {{ url = "{url}", table = "prizes" }}'))
        wait_until(lambda: not list_pending_events(client), "every row is stored", 120)
        assert query_rows(url, "SELECT count(*) FROM prizes") == [(1000,)]


def test_retry_after_pauses_each_sink_of_the_url(client, webhook, start_connector):
    call_times, is_throttled = [], threading.Event()

    def select_status(event):
        call_times.append(time.monotonic())
        return 200 if is_throttled.is_set() else 429

    webhook.select_status = select_status
    other_sink = build_webhook_sink(webhook.url, "veteran").replace("payout", "other")
    connector = start_connector(build_webhook_sink(webhook.url) + other_sink)
    wait_until(lambda: connector.get_metric("active_triggers") == 2, "both sinks are active")
    fire_prizes(client, ["wins:ada"])
    wait_until(lambda: connector.get_metric("events_total", "throttled"), "the first call is throttled")
    is_throttled.set()
    pause_index = len(call_times)
    client.submit_updates([latchdb.Tally("wins:ada", "3")])
    wait_until(lambda: connector.get_metric("events_total", "delivered") == 2, "both events are delivered")
    assert call_times[pause_index] - call_times[0] >= 3

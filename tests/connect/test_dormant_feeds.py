"""A sink with so many triggers that the idle ones share their queries."""

import pytest
from local_servers import wait_until
from test_sinks import build_webhook_sink, fire_prizes

TRIGGER_COUNT = 200
TABLE = "keyspaces.cup_N = { type = 'tally', triggers.cup_N = { at_least = 2, groups = ['payer'] } }\n"


@pytest.fixture
def schema_file(tmp_path):
    (tmp_path / "schema.toml").write_text("".join(TABLE.replace("N", str(index)) for index in range(TRIGGER_COUNT)))
    return tmp_path / "schema.toml"


def test_events_of_dormant_and_new_triggers_arrive_once_across_a_failover(
    client, webhook, start_connector, run_schema_command, tmp_path
):
    keys = fire_prizes(client, [f"cup_{index}:ada" for index in range(0, TRIGGER_COUNT, 7)])
    leader = start_connector(build_webhook_sink(webhook.url, "cup_*"))
    wait_until(lambda: leader.get_metric("active_triggers") == TRIGGER_COUNT, "every trigger counts as active")
    start_connector(build_webhook_sink(webhook.url, "cup_*"))
    (tmp_path / "new.toml").write_text(TABLE.replace("N", "new"))
    run_schema_command("apply", str(tmp_path / "new.toml"))
    keys += fire_prizes(client, ["cup_new:bob", "cup_1:bob"])
    wait_until(lambda: webhook.list_keys() == sorted(keys), "the leader has delivered each event once")
    leader.process.terminate()
    assert leader.process.wait() == 0
    keys += fire_prizes(client, [f"cup_{index}:kim" for index in range(TRIGGER_COUNT)])
    wait_until(lambda: webhook.list_keys() == sorted(keys), "the standby has delivered each other event once")

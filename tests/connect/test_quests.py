"""Recurring quests: `schema rotate`, and a sink with a prefix."""

import re

import pytest
from local_servers import wait_until
from servers import REPOSITORY
from test_sinks import build_webhook_sink, wait_until_handled

import latchdb

[QUESTS] = re.findall(r"```toml\n([^`]*\{period\}[^`]*)```", (REPOSITORY / "docs/data-modelling.md").read_text())


@pytest.fixture
def rotate_quests(cluster, run_schema_command, tmp_path):
    def run_rotation(time, *arguments, text=QUESTS, year=2025, witness_index=1):
        """Returns the labels of the keyspaces that exist afterwards."""
        (tmp_path / "quests.toml").write_text(text)
        options = ["--period=day", "--grace-hours=48", f"--time={year}-01-{time}:00Z", *arguments]
        if witness_index is not None:
            options.append(f"--witness-address={cluster.list_addresses()[witness_index]}")
        run_schema_command("rotate", str(tmp_path / "quests.toml"), *options)
        return sorted(re.findall(r"\[keyspaces\.quests_2025-01-(\d+)\]", run_schema_command("show")))

    return run_rotation


def test_period_is_retired_only_after_its_grace_period_and_payouts(client, webhook, start_connector, rotate_quests):
    assert rotate_quests("09T12:00", "--dry-run") == []
    assert rotate_quests("09T12:00") == rotate_quests("09T23:59") == ["09", "10"]
    client.submit_updates(latchdb.Tally("quests_2025-01-09:ada", event_id) for event_id in "123")
    with pytest.raises(RuntimeError, match="Check the clock"):
        rotate_quests("12T23:59")
    with pytest.raises(RuntimeError, match='"quests_2025-01-09" is not retired yet'):
        rotate_quests("12T23:59", "--allow-gap")
    assert rotate_quests("12T23:59", "--dry-run") == ["09", "10", "11", "12", "13"]

    connector = start_connector(build_webhook_sink(webhook.url, "quest_*"))
    wait_until_handled(client, "quest_2025-01-09")
    assert rotate_quests("13T00:00") == ["11", "12", "13", "14"]
    client.submit_updates(latchdb.Tally("quests_2025-01-14:ada", event_id) for event_id in "123")
    wait_until_handled(client, "quest_2025-01-14")
    assert webhook.list_keys() == ["quests_2025-01-09:ada", "quests_2025-01-14:ada"]
    wait_until(lambda: connector.get_metric("active_triggers") == 4, "the readers of retired triggers have stopped")


def test_retirement_needs_the_clocks_of_two_failure_groups(rotate_quests):
    rotate_quests("09T12:00")
    for witness_index, message in [(None, "pass --witness-address"), (0, "expected another one")]:
        with pytest.raises(RuntimeError, match=message):
            rotate_quests("12T12:00", "--allow-gap", witness_index=witness_index)
    assert rotate_quests("12T12:00", "--dry-run") == ["09", "10", "11", "12", "13"]


def test_future_time_retires_no_period_early(rotate_quests, run_schema_command):
    rotate_quests("09T12:00", year=2998)
    rotate_quests("09T12:00", year=2999)
    assert "[keyspaces.quests_2998-01-09]" in run_schema_command("show")


def test_edited_file_applies_to_new_periods(rotate_quests, run_schema_command):
    rotate_quests("09T12:00")
    assert rotate_quests("10T12:00", text=QUESTS.replace("3", "5")) == ["09", "10", "11"]
    assert re.findall(r"tally\((\d)\)", run_schema_command("show")) == ["3", "3", "5"]


@pytest.mark.parametrize("name", ["quests", "quest"])
def test_name_without_a_placeholder_is_rejected(rotate_quests, name):
    with pytest.raises(RuntimeError, match=f'the name "{name}" must contain'):
        rotate_quests("09T12:00", text=QUESTS.replace(name + "_{period}", name))

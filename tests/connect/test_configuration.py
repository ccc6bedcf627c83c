"""The configuration file, its documented forms, and the example."""

import re
import subprocess

import pytest
from servers import CONNECT_BINARY, REPOSITORY

CONFIG, HEARTBEAT_SCHEMA, VERDICT = re.findall(r"```toml\n([^`]*)```", (REPOSITORY / "docs/connectors.md").read_text())
WIN_CONFIG = re.sub(r'{ key = "results.*', '{ key = "wins:{winner}", event_id = "{match_id}" },', CONFIG)
SINK = CONFIG[CONFIG.index("[sinks") :]


def check_config(tmp_path, contents):
    (tmp_path / "connect.toml").write_bytes(contents)
    command = [CONNECT_BINARY, "--check", "--config", "connect.toml"]
    return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60, check=False)


@pytest.mark.parametrize("text", [CONFIG + VERDICT, "\ufeff" + CONFIG.replace("\n", "\r\n")], ids=["plain", "windows"])
def test_documented_file_is_valid(tmp_path, text):
    assert check_config(tmp_path, text.encode()).stdout == "connect.toml is valid. Sources: 1. Sinks: 1.\n"


@pytest.mark.parametrize("key", ["race:{{cup}}{winner}", "race:{day}/{{cup}}/{winner}", "wins:{day}/{{{winner}}}"])
def test_key_with_hash_tag_is_valid(tmp_path, key):
    process = check_config(tmp_path, WIN_CONFIG.replace("wins:{winner}", key).encode())
    assert process.returncode == 0, process.stderr


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("event_id =", "eventid =", "line 7, column 28: unknown field `eventid`"),
        ("{match_id}", "match", "only one message of each tally would count"),
        ("wins:{winner}", "wins:{winner", 'a "{" has no "}"'),
        (', dead_letter_subject = "invalid.matches"', "", "missing field `dead_letter_subject`"),
        ("wins:{winner}", "wins:{{winner}}", "write a field as {name}"),
        ("wins:{winner}", "wins_{day}:{{winner}}", "write a field as {name}"),
        ("wins:{winner}", "wins_{{day}}:{winner}", "write a field as {name}"),
        ("wins:{winner}", "wins:{{cup}}{day}{{winner}}", "write a field as {name}"),
        ("wins:{winner}", "quests:{season}/{{winner}}", "write a field as {name}"),
        ("wins:{winner}", "quests:{season}/{{winner}}/daily", "write a field as {name}"),
        ("{match_id}", "{round}-{{match}}", "write a field as {name}"),
        ("wins:{winner}", "wins:${winner}", "write a field as {name}"),
        ("wins:{winner}", "wins:", "expected keyspace:name"),
        ("event_id =", "index = 0, event_id =", "more than one of member, index and event_id"),
        ("updates = [", 'updates = [{ key = "rounds:{id}", index = 0, value = 1 },', "[keyspaces.rounds.triggers."),
        ("127.0.0.1:7400", "redis://127.0.0.1:7400", "not host:port"),
        ("invalid.matches", "invalid.*", "dead_letter_subject has the invalid name"),
        (SINK, SINK + VERDICT.replace("{name}", "name"), "names no player"),
        (SINK, SINK + VERDICT.replace(" }", ', key_layouts = ["wins:{name}"] }'), "expected the field {player}"),
        ('"prize"', '"*_prize"', "*_prize"),
        ('"prizes"', "'a\"b'", "expected table or schema.table"),
        ('"prizes"', '"prizes", password_file = "hunter2"', "cannot read postgres.password_file"),
        ('"prizes"', '"prizes", password = "hunter2"', "unknown field `password`"),
        ("postgresql://postgres@", "jdbc:postgresql://postgres:hunter2@x?a=b", "postgres.url is invalid"),
        ('["127.0.0.1:7400"]', '"redis://default:hunter2@x"', "invalid type: string, expected a sequence"),
        (SINK, SINK + 'webhook = { url = "http://127.0.0.1/" }', "expected exactly one of"),
        (SINK, SINK + SINK.replace("payout", "audit").replace('"prize"', '"pri*"'), "give each its own group"),
    ],
)
def test_invalid_file_is_rejected_with_its_cause(tmp_path, old, new, expected):
    process = check_config(tmp_path, WIN_CONFIG.replace(old, new).encode())
    assert process.returncode == 1
    assert expected in process.stderr and "hunter2" not in process.stderr


def test_example_has_the_documented_settings_and_a_correct_ledger():
    directory = REPOSITORY / "examples/connect"
    assert HEARTBEAT_SCHEMA in (directory / "schema.toml").read_text()
    assert set((CONFIG + VERDICT).splitlines()) <= set((directory / "connect.toml").read_text().splitlines())
    output = subprocess.run([directory / "run"], stdout=subprocess.PIPE, text=True, timeout=600, check=True).stdout
    assert 'Dead letter: INVALID field "winner" is missing' in output
    assert "The ledger is correct: 16 rounds, and one prize each for bjørn, chen, dara, eve, femi." in output

"""Runs the shell examples of the README and the manual, with free ports and temporary paths."""

from __future__ import annotations

import ast
import contextlib
import csv
import datetime
import json
import os
import random
import re
import socket
import subprocess
import textwrap
import threading
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import fakeredis
import pytest
import redis

import latchdb
from latchdb.testing import LocalCluster, start_cluster

REPOSITORY = Path(__file__).parents[2]
SCRIPT_TIMEOUT_SECONDS = 600
# A cluster of six replicas takes four ports per replica, plus one.
PORT_COUNT = 25
WAIT_SECONDS = 60
# The blocks that this file does not run: the document, a substring or "" for every block, and what covers it.
OTHER_BLOCKS = [
    ("README.md", "scripts/test", "the demo test in crates/latchdb/tests/command_line.rs; this test run"),
    ("benchmarks/many_machines/README.md", "", "not run: it needs the results of many machines"),
    ("clients/python/README.md", "", "clients/python/tests/test_documentation.py"),
    ("docs/architecture.md", "", "diagrams"),
    ("docs/batch-format.md", "", "crates/protocol/tests/batch.rs"),
    ("docs/concepts.md", "flowchart", "a diagram"),
    ("docs/connectors.md", "", "tests/connect/test_configuration.py"),
    ("docs/data-modelling.md", "{period}", "tests/connect/test_quests.py"),
    ("docs/deployment.md", "useradd", "not run: it needs root and systemd. scripts/check-deploy checks the unit"),
    ("docs/deployment.md", "kubectl", "tests/deploy/test_containers.py, without Kubernetes"),
    ("docs/operations.md", "cargo install", "scripts/test-install"),
    ("docs/performance.md", "--round-trip-ms peak", "not run: it records how a cluster of many machines was measured"),
    ("docs/python-client.md", "", "clients/python/tests/test_documentation.py and scripts/test-install"),
    ("docs/rust-client.md", "", "crates/latchdb/tests/rust_manual"),
    ("docs/shards.md", "sendKeyedCommand", "tests/faults/shards/ioredis_seal_passes_earlier_updates.py"),
    ("docs/testing.md", "format_version", "tools/checker/tests/planted/files.rs"),
    ("docs/testing.md", "latchdb-simulator", "500 schedules in scripts/test, and the mutations in .ci/run"),
    ("docs/tutorial.md", "", "test_tutorial.py"),
    ("examples/connect/README.md", "", "tests/connect/test_configuration.py"),
    ("examples/tournament/README.md", "", "scripts/test-install"),
    ("experiments/floor-probe/README.md", "", "not run: an experiment, outside the product"),
    ("experiments/path-probe/README.md", "", "not run: an experiment, outside the product"),
    ("tests/faults/README.md", "", "its first line, in scripts/test; the others select and vary the same scripts"),
    ("tests/power_loss/README.md", "", "not run: it runs for many minutes"),
    ("tests/promise_check/README.md", "", "a shorter run, among the fault scripts"),
    ("tools/fuzz-targets/README.md", "", "its first line, in scripts/test; the rest needs nightly Rust"),
    ("tools/simulator/README.md", "", "not run: they run for many minutes"),
]


def list_code_blocks(document: str) -> list[str]:
    blocks = re.findall(r"^ *```\w*\n(.*?)^ *```$", (REPOSITORY / document).read_text(), re.DOTALL | re.MULTILINE)
    return [textwrap.dedent(block) for block in blocks]


def find_code_block(document: str, substring: str) -> str:
    """Returns the only fenced block of `document` that contains `substring`. Pass both as literals."""
    blocks = list_code_blocks(document)
    matches = [block for block in blocks if substring in block]
    assert len(matches) == 1, f"{document} has {len(matches)} blocks that contain {substring!r}"
    return matches[0]


def replace_substrings(text: str, replacements: Mapping[str, object]) -> str:
    for old, new in replacements.items():
        assert old in text, f"{old!r} is not in:\n{text}"
        text = text.replace(old, str(new))
    return text


def find_free_base_port(port_count: int = PORT_COUNT) -> int:
    """Returns the first of `port_count` free ports, below the ephemeral range that outgoing connections use."""
    while True:
        base_port = random.randrange(20_000, 30_000)
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + port_count):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port


def run_script(script: str, working_directory: Path, standard_input: str = "") -> str:
    """Returns the standard output of `script`, and fails at its first failing command."""
    executable = Path(os.environ["LATCHDB_BINARY"]).resolve()
    process = subprocess.run(
        ["bash", "-euo", "pipefail", "-c", f'latchdb() {{ "{executable}" "$@"; }}\n{script}'],
        cwd=working_directory,
        input=standard_input,
        capture_output=True,
        text=True,
        timeout=SCRIPT_TIMEOUT_SECONDS,
        check=False,
    )
    assert process.returncode == 0, f"{script}\nexited with {process.returncode}:\n{process.stdout}{process.stderr}"
    return process.stdout


def remove_prompts(transcript: str) -> str:
    return re.sub(r"^\$ ", "", transcript, flags=re.MULTILINE)


def normalize_replies(lines: Iterable[str]) -> list[str]:
    """Masks feed cursors and event IDs, and drops the durations that `redis-cli` prints after a slow command."""
    text = "\n".join(line for line in lines if not re.fullmatch(r"\([\d.]+s\)", line))
    text = re.sub(r'^1\) ".*"(?=\n2\) 1\))', '1) "CURSOR"', text, flags=re.MULTILINE)
    return re.sub(r'"[0-9a-f]{32}"', '"EVENT_ID"', text).splitlines()


def assert_redis_transcript(transcript: str, port: int | str, working_directory: Path) -> None:
    """Sends the `> ` lines of `transcript` on one `redis-cli` connection, and expects the other lines as replies."""
    lines = transcript.splitlines()
    commands = "".join(f"{line.removeprefix('> ')}\n" for line in lines if line.startswith("> "))
    output = run_script(f"redis-cli --no-raw -p {port}", working_directory, commands)
    expected_replies = normalize_replies(line for line in lines if not line.startswith("> "))
    assert normalize_replies(output.splitlines()) == expected_replies


@pytest.fixture
def working_directory(tmp_path: Path) -> Iterator[Path]:
    """A directory with the manual's `schema.toml`. Afterwards, stops the clusters that an example started in it."""
    (tmp_path / "schema.toml").write_text(find_code_block("docs/data-modelling.md", "[keyspaces.players]"))
    yield tmp_path
    for manifest in tmp_path.glob("*/cluster.json"):
        LocalCluster(manifest.parent).run_action("stop")


@pytest.fixture
def cluster(working_directory: Path) -> Iterator[LocalCluster]:
    with start_cluster(working_directory / "schema.toml", ["eu"]) as cluster:
        yield cluster


def write_topology(working_directory: Path) -> None:
    """Writes `topology.toml`: the manual's example replica, in three failure groups."""
    table = find_code_block("docs/configuration.md", "[[replicas]]")
    tables = [
        replace_substrings(table, {"eu-1": f"eu-{index}", "zone-a": f"zone-{zone}"})
        for index, zone in enumerate("abc", start=1)
    ]
    (working_directory / "topology.toml").write_text("".join(tables))


def test_every_code_block_is_run_or_listed() -> None:
    covered = [(document, substring) for document, substring, _ in OTHER_BLOCKS]
    for node in ast.walk(ast.parse(Path(__file__).read_text())):
        if isinstance(node, ast.Call) and ast.unparse(node.func) == "find_code_block":
            covered.append((ast.literal_eval(node.args[0]), ast.literal_eval(node.args[1])))
    paths = [path for pattern in ["README.md", "docs/*.md", "*/*/README.md"] for path in REPOSITORY.glob(pattern)]
    documents = [str(path.relative_to(REPOSITORY)) for path in paths if not path.parent.name.startswith(".")]
    blocks = [(document, block) for document in documents for block in list_code_blocks(document)]
    assert not [
        (document, block)
        for document, block in blocks
        if not any(name == document and substring in block for name, substring in covered)
    ]


def test_readme_transcript_gives_the_documented_replies(working_directory: Path) -> None:
    port = find_free_base_port()
    # scripts/test-install covers `cargo install`.
    replacements = {"$ cargo install --locked --path crates/latchdb\n": "", "7400": port}
    transcript = replace_substrings(find_code_block("README.md", "$ redis-cli"), replacements)
    setup, _, remainder = transcript.partition(f"$ redis-cli -p {port}\n")
    redis_transcript, _, teardown = remainder.partition("$ ")
    run_script(remove_prompts(setup), working_directory)
    assert_redis_transcript(redis_transcript, port, working_directory)
    run_script(teardown, working_directory)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.1", port))


def test_shards_transcript_gives_the_documented_replies(working_directory: Path) -> None:
    port = find_free_base_port()
    transcript = replace_substrings(find_code_block("docs/shards.md", "redis-cli"), {"7400": port})
    start, connect, *lines, stop = remove_prompts(transcript).splitlines()
    run_script(find_code_block("docs/tutorial.md", "cat > tutorial.toml").partition("latchdb ")[0], working_directory)
    run_script(start, working_directory)
    token, replies = "", []
    for request in (line.removeprefix("> ") for line in lines if line.startswith("> ")):
        output = run_script(f"{connect} --no-raw {request.replace('TOKEN', token)}", working_directory)
        [token] = re.findall(r'^2\) "(.*)"$', output, re.MULTILINE)
        replies += output.replace(token, "TOKEN").splitlines()
    # A redirect names any ready replica of the shard.
    expected_replies = [line for line in lines if not line.startswith(("> ", "-> "))]
    assert [line for line in replies if not line.startswith("-> ")] == expected_replies
    run_script(stop, working_directory)


def test_commands_transcript_gives_the_documented_replies(cluster: LocalCluster, working_directory: Path) -> None:
    port = cluster.list_addresses()[0].rpartition(":")[2]
    assert_redis_transcript(find_code_block("docs/commands.md", "> SESSION NEW"), port, working_directory)
    compound_query = find_code_block("docs/commands.md", "ALLOF 2").replace("best:alice 5000", "shots:alice 5000")
    assert_redis_transcript(f"> SESSION NEW\nOK\n> {compound_query}(nil)", port, working_directory)


@pytest.fixture(scope="module")
def recipe_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    schema_file = tmp_path_factory.mktemp("recipes") / "schema.toml"
    schema_file.write_text(find_code_block("docs/data-modelling.md", "verdicts = "))
    with start_cluster(schema_file, ["eu", "us"]) as cluster:
        yield cluster


@pytest.fixture
def regional_clients(recipe_cluster: LocalCluster) -> Iterator[list[latchdb.Client]]:
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(latchdb.Client(recipe_cluster.list_addresses(region))) for region in ["eu", "us"]]


@contextlib.contextmanager
def partition_regions(cluster: LocalCluster) -> Iterator[None]:
    cluster.run_action("partition", "eu", "us")
    try:
        yield
    finally:
        cluster.run_action("heal")


def load_recipe(code: str, client: latchdb.Client) -> dict[str, Any]:
    """Returns the functions that `code` defines, by name."""
    namespace = {module.__name__: module for module in [contextlib, datetime, json, latchdb]} | {"client": client}
    exec(code, namespace)  # noqa: S102
    return namespace


def list_event_keys(client: latchdb.Client, trigger: str) -> list[bytes]:
    events = client.create_feed_consumer(trigger, "payer").receive_events(wait_seconds=WAIT_SECONDS)
    return [event.key for event in events]


def test_recipe_corrects_a_typing_error_until_the_seal(regional_clients: list[latchdb.Client]) -> None:
    eu, us = regional_clients
    correct_result = load_recipe(find_code_block("docs/data-modelling.md", "def correct_result"), us)["correct_result"]
    eu.fill_slot("results:1", 0, "9500")
    for _ in range(2):
        correct_result("results:1", "950")
    with pytest.raises(latchdb.SealedError):
        correct_result("results:1", "95")
    assert eu.get_outcome("results:1", wait_seconds=WAIT_SECONDS) == latchdb.Sealed([b"950"])


def test_recipe_withholds_the_prize_after_every_acknowledged_ban(
    recipe_cluster: LocalCluster, regional_clients: list[latchdb.Client]
) -> None:
    code = find_code_block("docs/data-modelling.md", "def ban_player")
    payer, moderator = (load_recipe(code, client) for client in regional_clients)
    with partition_regions(recipe_cluster):
        moderator["ban_player"](b"eve")
        regional_clients[0].fill_slot("verdicts:eve", 0, "pay")
    moderator["ban_player"](b"a:\xff")
    events = [latchdb.FeedEvent(b"wins:" + player, "") for player in [b"eve", b"a:\xff", b"a"]]
    assert [payer["is_payable"](event) for event in events] == [False, False, True]
    moderator["ban_player"](b"{clan}bob")
    for key in [b"wins:{eve}", b"race:{cup}eve", b"quests_2027_01:{09/eve}", b"wins:{clan}bob", b"wins:{{clan}bob}"]:
        assert not payer["is_payable"](latchdb.FeedEvent(key, "")), key
    with pytest.raises(latchdb.SealedError):
        moderator["ban_player"](b"a")


def test_recipe_counts_a_quest_win_on_its_own_day(regional_clients: list[latchdb.Client]) -> None:
    recipe = load_recipe(find_code_block("docs/data-modelling.md", "def record_quest_win"), regional_clients[0])
    for end_time in ["08T10:00+00:00", "08T23:59+00:00", "09T00:30+01:00", "09T00:30+00:00"] * 3:
        recipe["record_quest_win"]("a/b", end_time, datetime.datetime.fromisoformat(f"2027-01-{end_time}"))
    assert list_event_keys(regional_clients[0], "quest_2027_01") == [b"quests_2027_01:08/a/b"]


def test_rule_example_counts_the_documented_result(tmp_path: Path) -> None:
    (tmp_path / "schema.toml").write_text(find_code_block("docs/rules.md", "count_result"))
    with (
        start_cluster(tmp_path / "schema.toml", ["eu"]) as cluster,
        latchdb.Client(cluster.list_addresses("eu")) as client,
    ):
        client.fill_slot("results:m17", 0, '{"winner":"ada","round":"r3","match":5}')
        client.seal_key("results:m17")
        cluster.run_command("schema", "seal", "results", "--yes", f"--address={cluster.list_addresses('eu')[0]}")
        assert client.get_final("wins:ada", wait_seconds=WAIT_SECONDS) == latchdb.Sealed(1)
        assert client.get_filled_slots("rounds:r3") == [5]


def test_leaderboard_example_shares_the_documented_ranks(tmp_path: Path) -> None:
    (tmp_path / "schema.toml").write_text(find_code_block("docs/leaderboards.md", "rank_at_most"))
    with (
        start_cluster(tmp_path / "schema.toml", ["eu"]) as cluster,
        latchdb.Client(cluster.list_addresses("eu")) as client,
    ):
        scores = {"wins:ada": 9, "wins:bob": 7, "wins:cy": 7, "wins:dee": 3}
        client.submit_updates(latchdb.Tally(key, "season", score) for key, score in scores.items())
        cluster.run_command("schema", "seal", "wins", "--yes", f"--address={cluster.list_addresses('eu')[0]}")
        ranks = [client.get_key_rank(key, wait_seconds=WAIT_SECONDS) for key in scores]
        assert ranks == list(map(latchdb.Rank, [1, 2, 2, 4], scores.values()))


def test_recipe_fires_once_for_two_conditions_that_are_met_across_a_partition(
    recipe_cluster: LocalCluster, regional_clients: list[latchdb.Client]
) -> None:
    eu, us = regional_clients
    with partition_regions(recipe_cluster):
        eu.submit_updates(latchdb.Tally("wins:x:y", str(number)) for number in range(100))
        us.submit_updates(latchdb.Min(f"laps:{player}", 79_000) for player in ["x:y", "x"])
        for client, member in [(eu, "veteran"), (us, "fast_lap")]:
            assert client.check_contains("conditions:x:y", member, wait_seconds=WAIT_SECONDS) == latchdb.YES
    assert [list_event_keys(client, "grand_prize") for client in regional_clients] == [[b"conditions:x:y"]] * 2


def test_cluster_example_acknowledges_its_update(working_directory: Path) -> None:
    script = replace_substrings(find_code_block("docs/cli.md", "cluster start"), {"7000": find_free_base_port()})
    assert "OK" in run_script(script, working_directory).splitlines()


def test_checking_example_reports_no_violation(working_directory: Path) -> None:
    transcript = replace_substrings(find_code_block("docs/testing.md", "cluster start"), {"/tmp/checked": "checked"})
    assert ", 0 violations" in run_script(remove_prompts(transcript), working_directory)


def test_benchmarking_example_verifies_its_answers(working_directory: Path) -> None:
    # The documented load needs a release build and more than two cores.
    smaller_load = {"--keys 300000": "--keys 3000", "--rate 50000": "--rate 500", "--duration-s 30": "--duration-s 3"}
    script = replace_substrings(find_code_block("docs/benchmarking.md", "bench preload"), smaller_load)
    assert "0 wrong" in run_script(script, working_directory)


def test_http_examples_give_the_documented_results(cluster: LocalCluster, working_directory: Path) -> None:
    address = {"127.0.0.1:7380": cluster.list_replicas()[0].http_address}
    script = replace_substrings(find_code_block("docs/http.md", "/v1/updates"), address)
    expected_results = re.findall(r'^# \{("results":.*),"token"', script, re.MULTILINE)
    assert len(expected_results) == 2
    assert re.findall(r'\{("results":.*?),"token"', run_script(script, working_directory)) == expected_results

    with latchdb.Client(cluster.list_addresses()) as client:
        client.submit_updates(latchdb.Tally("wins:ada", f"match-{number}") for number in range(2, 101))
    command = replace_substrings(find_code_block("docs/http.md", "/v1/feeds"), address).splitlines()[0]
    with subprocess.Popen(["bash", "-c", f"exec {command}"], stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        data_line = next(line for line in process.stdout if line.startswith("data:"))
        process.terminate()
    assert [event["key"] for event in json.loads(data_line.removeprefix("data:"))["events"]] == ["wins:ada"]


def test_init_and_token_examples_write_the_documented_files(working_directory: Path) -> None:
    write_topology(working_directory)
    run_script(find_code_block("docs/configuration.md", "latchdb init").splitlines()[0], working_directory)
    run_script(find_code_block("docs/security.md", "latchdb token"), working_directory)
    tokens = (working_directory / "production/tokens.toml").read_text()
    assert find_code_block("docs/security.md", "[[tokens]]") in re.sub(
        "[0-9a-f]{64}", "<64 hexadecimal digits>", tokens
    )
    configuration = (working_directory / "production/replicas/eu-1/latchdb.toml").read_text()
    for table in find_code_block("docs/security.md", "[peer_tls]").split("\n\n"):
        assert table in configuration


def test_example_topology_creates_twelve_replicas(working_directory: Path) -> None:
    (working_directory / "topology.toml").write_text((REPOSITORY / "examples/topology.toml").read_text())
    run_script(find_code_block("docs/configuration.md", "latchdb init").splitlines()[0], working_directory)
    assert len(list((working_directory / "production/replicas").iterdir())) == 12


def test_move_example_keeps_an_event(working_directory: Path) -> None:
    schema_file = working_directory / "schema.toml"
    schema_file.write_text('keyspaces.wins.type = "tally(100)"')
    with start_cluster(schema_file, ["eu"]) as cluster, latchdb.Client(cluster.list_addresses()) as client:
        client.tally_event("wins:ada", "match-1")
        schema_file.write_text('keyspaces.wins_v2.type = "tally(500)"')
        command = find_code_block("docs/operations.md", "latchdb schema move").strip()
        address = cluster.list_addresses()[0]
        output = run_script(f"export LATCHDB_ADDRESS={address}\n{command} --yes\nlatchdb export", working_directory)
    assert '{"key":"wins_v2:ada","value":"1"' in output


def test_backup_restore_and_export_examples_keep_an_update(cluster: LocalCluster, working_directory: Path) -> None:
    address = cluster.list_addresses()[0]
    assert_redis_transcript("> FILL rounds:7 0 ada\nOK", address.rpartition(":")[2], working_directory)
    write_topology(working_directory)
    blocks = [
        find_code_block("docs/backup.md", "latchdb backup"),
        find_code_block("docs/backup.md", "latchdb restore"),
        find_code_block("docs/import-export.md", "latchdb export"),
    ]
    output = run_script(f"export LATCHDB_ADDRESS={address}\n{''.join(blocks)}", working_directory)
    assert ["rounds:7", "", "", "0", "ada", "open", "", ""] in csv.reader(output.splitlines())
    row = json.loads((working_directory / "all.jsonl").read_text())
    assert row == {"key": "rounds:7", "index": 0, "value": "ada", "state": "open"}
    assert (working_directory / "restored/replicas/eu-1/data/checkpoint").exists()


def test_version_matches_the_manual(working_directory: Path) -> None:
    command, expected_output = remove_prompts(find_code_block("docs/operations.md", "--version")).split("\n", 1)
    assert run_script(command, working_directory) == expected_output


def test_secure_deployment_serves_the_documented_connections(working_directory: Path) -> None:
    write_topology(working_directory)
    port = find_free_base_port()
    ports = iter(range(port, port + PORT_COUNT))
    topology = working_directory / "topology.toml"
    topology.write_text(re.sub(r"eu-\d\.example\.com:\d+", lambda _: f"localhost:{next(ports)}", topology.read_text()))
    init, _, serve, _, bootstrap = find_code_block("docs/configuration.md", "latchdb init").splitlines()
    run_script(init, working_directory)
    connect = {"eu-1.example.com": "localhost", "7379": port + 1}
    with contextlib.ExitStack() as stack:
        for name in ["eu-1", "eu-2", "eu-3"]:
            command = replace_substrings(serve, {"/var/lib/latchdb/eu-1": f"production/replicas/{name}"}).split()
            executable = Path(os.environ["LATCHDB_BINARY"]).resolve()
            stack.callback(
                stack.enter_context(subprocess.Popen([executable, *command[1:]], cwd=working_directory)).kill
            )
        run_script(bootstrap, working_directory)
        variables = replace_substrings(find_code_block("docs/operations.md", "export LATCHDB_ADDRESS"), connect)
        wait_until_ready = "until latchdb replica check-restart; do sleep 0.1; done"
        status = run_script(f"{variables}{wait_until_ready} >&2\nlatchdb status --json", working_directory)
        assert json.loads(status)["is_ready"]
        ping = replace_substrings(find_code_block("docs/security.md", "REDISCLI_AUTH"), connect)
        assert run_script(ping, working_directory) == "PONG\n"


@contextlib.contextmanager
def start_fake_redis(counts: Mapping[str, int]) -> Iterator[int]:
    """Yields the port of a server that holds `counts`."""
    with fakeredis.TcpFakeServer(("127.0.0.1", 0)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            with redis.Redis("127.0.0.1", server.server_address[1], protocol=2) as connection:
                connection.mset(dict(counts))
            yield server.server_address[1]
        finally:
            server.shutdown()


def test_migration_from_redis_pays_only_the_documented_prizes(working_directory: Path) -> None:
    schema_file = working_directory / "migration.toml"
    schema_file.write_text(find_code_block("docs/import-export.md", "[keyspaces.wins]"))
    with (
        start_fake_redis({"wins:ada": 130, "wins:bob": 98, "wins:eve": 98, "losses:ada": 1}) as redis_port,
        start_cluster(schema_file) as cluster,
        latchdb.Client(cluster.list_addresses()) as client,
    ):
        client.submit_updates([latchdb.Tally("wins:bob", match_id) for match_id in ["match-1", "match-2"]])
        script = find_code_block("docs/import-export.md", "redis-baseline")
        script = replace_substrings(script, {"-h redis.example.com": f"-p {redis_port}"})
        output = run_script(f"export LATCHDB_ADDRESS={cluster.list_addresses()[0]}\n{script}", working_directory)
        assert output == "3 rows exceed max_amount, so the import needs the admin right.\nImported 3 rows.\n"
        assert client.check_at_least("wins:ada", 130, wait_seconds=WAIT_SECONDS) == latchdb.YES
        feed = client.create_feed_consumer("prize", "payer")
        assert [event.key for event in feed.receive_events(wait_seconds=WAIT_SECONDS)] == [b"wins:bob"]
        client.submit_updates([latchdb.Tally("wins:eve", match_id) for match_id in ["match-3", "match-4"]])
        assert [event.key for event in feed.receive_events(wait_seconds=WAIT_SECONDS)] == [b"wins:eve"]


def test_export_example_rows_are_those_of_an_export(working_directory: Path) -> None:
    rows = find_code_block("docs/import-export.md", '"state":"open"')
    # `import` refuses the exported row of a tally, so the client writes that key.
    tally_row, *other_rows = rows.splitlines()
    (working_directory / "rows.jsonl").write_text("\n".join(other_rows))
    (working_directory / "rows.toml").write_text(
        "[keyspaces]\nwins.type = 'tally'\nrounds.type = 'slots(1)'\n"
        "seasons = { type = 'map(record(badges: set))', sealable = true }"
    )
    with start_cluster(working_directory / "rows.toml") as cluster, latchdb.Client(cluster.list_addresses()) as client:
        address = f"--address={cluster.list_addresses()[0]}"
        cluster.run_command("import", str(working_directory / "rows.jsonl"), address)
        client.submit_updates([latchdb.Tally(json.loads(tally_row)["key"], f"match-{index}") for index in range(130)])
        client.seal_key("seasons:1")
        for key in ["rounds:7", "seasons:1"]:
            assert isinstance(client.get_final(key, wait_seconds=WAIT_SECONDS), latchdb.Sealed)
        assert sorted(cluster.run_command("export", address).splitlines()) == sorted(rows.splitlines())


def test_restart_example_replaces_the_process(cluster: LocalCluster, working_directory: Path) -> None:
    pid_file = cluster.directory / "pids/eu-1.pid"
    old_pid = pid_file.read_text()
    restart = {"systemctl restart latchdb": f"latchdb cluster restart eu-1 --directory {cluster.directory}"}
    script = replace_substrings(find_code_block("docs/operations.md", "check-restart"), restart)
    run_script(f"export LATCHDB_ADDRESS={cluster.list_addresses('eu-1')[0]}\n{script}", working_directory)
    assert pid_file.read_text() != old_pid


def test_runbook_example_gives_up_two_disks(cluster: LocalCluster, working_directory: Path) -> None:
    cluster.run_action("kill", "eu-2", "eu-3")
    address = cluster.list_addresses("eu-1")[0]
    replacements = {"eu-1.example.com:7379": address, "production": cluster.directory / "deployment"}
    script = replace_substrings(find_code_block("docs/runbook.md", "declare-destroyed"), replacements)
    # The confirmation prompt needs a terminal.
    run_script(f"{script.strip()} --yes", working_directory)
    status = json.loads(cluster.run_command("status", "--json", f"--address={address}"))
    assert [member["name"] for member in status["members"]] == ["eu-1"]


def test_two_recorders_example_reports_no_violation(cluster: LocalCluster, working_directory: Path) -> None:
    replacements = {"10.0.0.1:7000,10.0.1.1:7000": f"{','.join(cluster.list_addresses())} --duration-seconds 3"}
    transcript = replace_substrings(find_code_block("docs/testing.md", "--recorder-count"), replacements)
    record, check = remove_prompts(transcript).splitlines()
    other_record = replace_substrings(record, {"0 --output 0.jsonl": "1 --output 1.jsonl"})
    assert ", 0 violations" in run_script(f"{record} &\n{other_record}\nwait $!\n{check}", working_directory)


def test_generator_options_example_gives_results_that_merge(working_directory: Path) -> None:
    replacements = {"--generators 10": "--generators 2", "generator-0:7900": f"127.0.0.1:{find_free_base_port()}"}
    options = replace_substrings(find_code_block("docs/benchmarking.md", "--coordinator"), replacements).strip()
    script = f"""
        latchdb bench schema > bench.toml
        latchdb cluster start --regions eu --schema bench.toml
        REGION=eu
        for INDEX in 0 1; do
          latchdb bench run --cluster latchdb-cluster/cluster.json --keys 3000 --rate 500 --duration-s 2 {options} >&2 &
        done
        wait
        latchdb bench report result-*.json
    """
    assert "0 wrong" in run_script(script, working_directory)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 8, reason="the script pins three replicas and a generator")
def test_measurement_example_reports_its_steps(working_directory: Path) -> None:
    smaller_load = {
        "benchmarks/": f"{REPOSITORY}/benchmarks/",
        "/path/on/a/real/disk": f". --latchdb {Path(os.environ['LATCHDB_BINARY']).resolve()}",
        "--keys 30000000": "--keys 3000",
        "--rate 2000000": "--rate 500",
    }
    script = find_code_block("docs/performance.md", "measure_region.py")
    lines = run_script(replace_substrings(script, smaller_load), working_directory).splitlines()
    assert [line.split()[0] for line in lines] == ["preload", "run"]

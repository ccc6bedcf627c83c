"""Runs the shell examples of the README and the manual, with free ports and temporary paths."""

from __future__ import annotations

import contextlib
import csv
import json
import os
import random
import re
import socket
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path

import pytest

from latchdb.testing import LocalCluster, start_cluster

REPOSITORY = Path(__file__).parents[2]
SCRIPT_TIMEOUT_SECONDS = 600
# A cluster of six replicas takes four ports per replica, plus one.
PORT_COUNT = 25


def find_code_block(document: str, substring: str) -> str:
    """Returns the only fenced block of `document` that contains `substring`."""
    text = (REPOSITORY / document).read_text()
    blocks: list[str] = re.findall(r"^```\w*\n(.*?)^```$", text, re.DOTALL | re.MULTILINE)
    matches = [block for block in blocks if substring in block]
    assert len(matches) == 1, f"{document} has {len(matches)} blocks that contain {substring!r}"
    return matches[0]


def replace_substrings(text: str, replacements: Mapping[str, object]) -> str:
    for old, new in replacements.items():
        assert old in text, f"{old!r} is not in:\n{text}"
        text = text.replace(old, str(new))
    return text


def find_free_base_port() -> int:
    """Returns the first of `PORT_COUNT` free ports, below the ephemeral range that outgoing connections use."""
    while True:
        base_port = random.randrange(20_000, 30_000)
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + PORT_COUNT):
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


def assert_redis_transcript(transcript: str, port: int | str, working_directory: Path) -> None:
    """Sends the `> ` lines of `transcript` on one `redis-cli` connection, and expects the other lines as replies."""
    lines = transcript.splitlines()
    commands = "".join(f"{line.removeprefix('> ')}\n" for line in lines if line.startswith("> "))
    output = run_script(f"redis-cli --no-raw -p {port}", working_directory, commands)
    # redis-cli prints the duration of a slow command on a line of its own.
    replies = [line for line in output.splitlines() if not re.fullmatch(r"\([\d.]+s\)", line)]
    assert replies == [line for line in lines if not line.startswith("> ")]


@pytest.fixture
def working_directory(tmp_path: Path) -> Iterator[Path]:
    """A directory with the manual's `schema.toml`. Afterwards, stops the clusters that an example started in it."""
    (tmp_path / "schema.toml").write_text(find_code_block("docs/data-modelling.md", "[keyspaces.wins]"))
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


def test_readme_transcript_gives_the_documented_replies(working_directory: Path) -> None:
    port = find_free_base_port()
    # scripts/test-install covers `cargo install`.
    replacements = {"$ cargo install --path crates/latchdb\n": "", "7400": port}
    transcript = replace_substrings(find_code_block("README.md", "$ redis-cli"), replacements)
    setup, _, remainder = transcript.partition(f"$ redis-cli -p {port}\n")
    redis_transcript, _, teardown = remainder.partition("$ ")
    run_script(remove_prompts(setup), working_directory)
    assert_redis_transcript(redis_transcript, port, working_directory)
    run_script(teardown, working_directory)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.1", port))


def test_commands_transcript_gives_the_documented_replies(cluster: LocalCluster, working_directory: Path) -> None:
    port = cluster.list_addresses()[0].rpartition(":")[2]
    assert_redis_transcript(find_code_block("docs/commands.md", "> SESSION NEW"), port, working_directory)
    compound_query = find_code_block("docs/commands.md", "ALLOF 2").replace("best:alice 5000", "shots:alice 5000")
    assert_redis_transcript(f"> SESSION NEW\nOK\n> {compound_query}(nil)", port, working_directory)


def test_cluster_example_acknowledges_its_update(working_directory: Path) -> None:
    script = replace_substrings(find_code_block("docs/cli.md", "cluster start"), {"7000": find_free_base_port()})
    assert "OK" in run_script(script, working_directory).splitlines()


def test_checking_example_reports_no_violation(working_directory: Path) -> None:
    transcript = replace_substrings(find_code_block("docs/checking.md", "cluster start"), {"/tmp/checked": "checked"})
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

    port = cluster.list_addresses()[0].rpartition(":")[2]
    assert_redis_transcript("> TALLY wins:ada match-2 99\nOK", port, working_directory)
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


def test_backup_restore_and_export_examples_keep_an_update(cluster: LocalCluster, working_directory: Path) -> None:
    address = cluster.list_addresses()[0]
    assert_redis_transcript("> FILL rounds:7 0 ada\nOK", address.rpartition(":")[2], working_directory)
    write_topology(working_directory)
    blocks = [find_code_block("docs/operations.md", f"latchdb {name}") for name in ("backup", "restore", "export")]
    output = run_script(f"export LATCHDB_ADDRESS={address}\n{''.join(blocks)}", working_directory)
    assert ["rounds:7", "", "", "0", "ada", "open", ""] in csv.reader(output.splitlines())
    row = json.loads((working_directory / "all.jsonl").read_text())
    assert row == {"key": "rounds:7", "index": 0, "value": "ada", "state": "open"}
    assert (working_directory / "restored/replicas/eu-1/data/checkpoint").exists()


def test_version_matches_the_manual(working_directory: Path) -> None:
    command, expected_output = remove_prompts(find_code_block("docs/operations.md", "--version")).split("\n", 1)
    assert run_script(command, working_directory) == expected_output

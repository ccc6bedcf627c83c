"""Runs every block of the tutorial in order, with free ports."""

from __future__ import annotations

import re
import time
from pathlib import Path

from test_documented_commands import find_free_base_port, list_code_blocks, normalize_replies, run_script

from latchdb.testing import LocalCluster

# Twelve replicas take four ports each, plus one.
PORT_COUNT = 49
MAX_ATTEMPT_COUNT = 20
STATUS_TIMEOUT_SECONDS = 20


def read_replies(transcript: str, directory: Path, attempt_count: int) -> list[str]:
    """Sends the requests of `transcript` up to `attempt_count` times, until none is refused or undecided."""
    command, *lines = transcript.removeprefix("$ ").splitlines()
    requests = "".join(f"{line.removeprefix('> ')}\n" for line in lines if line.startswith("> "))
    for _ in range(attempt_count):
        output = run_script(f"{command} --no-raw", directory, requests)
        if not re.search(r"REFUSED|UNKNOWN|\(nil\)", output):
            break
    return normalize_replies(output.splitlines())


def wait_until_output_includes(transcript: str, directory: Path) -> None:
    command, *expected_lines = transcript.removeprefix("$ ").splitlines()
    deadline = time.monotonic() + STATUS_TIMEOUT_SECONDS
    while not set(expected_lines) <= set((output := run_script(command, directory)).splitlines()):
        assert time.monotonic() < deadline, output
        time.sleep(0.2)


def test_tutorial_gives_the_documented_replies(tmp_path: Path) -> None:
    base_port = find_free_base_port(PORT_COUNT)
    installation, *blocks = list_code_blocks("docs/tutorial.md")
    assert installation.startswith("cargo install")  # scripts/test-install covers it.
    attempt_count = 1
    try:
        for block in blocks:
            block = re.sub(r"\b740(\d)\b", lambda match: str(base_port + int(match[1])), block)
            if block.startswith("$ redis-cli"):
                expected = normalize_replies(line for line in block.splitlines() if not line.startswith(("$ ", "> ")))
                assert read_replies(block, tmp_path, attempt_count) == expected
            elif block.startswith("$ "):
                wait_until_output_includes(block, tmp_path)
            else:
                assert not re.search("REFUSED|UNKNOWN", run_script(block, tmp_path))
            if "cluster isolate" in block:
                # From the outage on, the tutorial tells its reader to repeat requests.
                attempt_count = MAX_ATTEMPT_COUNT
    finally:
        LocalCluster(tmp_path / "latchdb-cluster").run_action("stop")

"""Runs every block of the tutorial in order, with free ports."""

from __future__ import annotations

import re
import time
from pathlib import Path

from test_documented_commands import find_free_base_port, list_code_blocks, normalize_replies, run_script

from latchdb.testing import LocalCluster

# Twelve replicas take four ports each, plus one.
PORT_COUNT = 49
ANSWER_TIMEOUT_SECONDS = 30
STATUS_TIMEOUT_SECONDS = 20


def read_replies(transcript: str, directory: Path, may_repeat: bool) -> list[str]:
    """Sends the requests of `transcript`. With `may_repeat`, it repeats them while one is refused or undecided."""
    command, *lines = transcript.removeprefix("$ ").splitlines()
    requests = "".join(f"{line.removeprefix('> ')}\n" for line in lines if line.startswith("> "))
    deadline = time.monotonic() + ANSWER_TIMEOUT_SECONDS
    while True:
        output = run_script(f"{command} --no-raw", directory, requests)
        assert time.monotonic() < deadline, output
        if not (may_repeat and re.search(r"REFUSED|UNKNOWN|\(nil\)", output)):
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
    may_repeat = False
    try:
        for block in blocks:
            block = re.sub(r"\b740(\d)\b", lambda match: str(base_port + int(match[1])), block)
            if block.startswith("$ redis-cli"):
                expected = normalize_replies(line for line in block.splitlines() if not line.startswith(("$ ", "> ")))
                assert read_replies(block, tmp_path, may_repeat) == expected
            elif block.startswith("$ "):
                wait_until_output_includes(block, tmp_path)
            else:
                assert not re.search("REFUSED|UNKNOWN", run_script(block, tmp_path))
            if "cluster isolate" in block:
                # From the outage on, the tutorial tells its reader to repeat requests.
                may_repeat = True
    finally:
        LocalCluster(tmp_path / "latchdb-cluster").run_action("stop")

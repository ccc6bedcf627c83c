"""Runs every block of the tutorial in order, with free ports."""

from __future__ import annotations

import re
from pathlib import Path

from test_documented_commands import find_free_base_port, list_code_blocks, run_script

from latchdb.testing import LocalCluster

# Twelve replicas take four ports each, plus one.
PORT_COUNT = 49
MAX_ATTEMPT_COUNT = 20


def read_replies(transcript: str, directory: Path) -> list[str]:
    """As the tutorial says, it repeats a transcript after a change of the network, while that is undecided."""
    command, *lines = transcript.removeprefix("$ ").splitlines()
    requests = "".join(f"{line.removeprefix('> ')}\n" for line in lines if line.startswith("> "))
    for _ in range(MAX_ATTEMPT_COUNT):
        output = run_script(f"{command} --no-raw", directory, requests)
        if "FINAL" not in requests or not re.search(r"REFUSED|UNKNOWN|\(nil\)", output):
            break
    output = re.sub(r'^1\) ".*"(?=\n2\) 1\))', '1) "CURSOR"', output, flags=re.MULTILINE)
    output = re.sub(r'"[0-9a-f]{32}"', '"EVENT_ID"', output)
    return [line for line in output.splitlines() if not re.fullmatch(r"\([\d.]+s\)", line)]


def test_tutorial_gives_the_documented_replies(tmp_path: Path) -> None:
    base_port = find_free_base_port(PORT_COUNT)
    try:
        for block in list_code_blocks("docs/tutorial.md"):
            block = re.sub(r"\b740(\d)\b", lambda match: str(base_port + int(match[1])), block)
            if block.startswith("$ redis-cli"):
                expected = [line for line in block.splitlines() if not line.startswith(("$ ", "> "))]
                assert read_replies(block, tmp_path) == expected
            else:
                assert not re.search("REFUSED|UNKNOWN", run_script(block, tmp_path))
    finally:
        LocalCluster(tmp_path / "latchdb-cluster").run_action("stop")

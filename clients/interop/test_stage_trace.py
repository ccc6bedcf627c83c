"""Runs the analysis of the stage trace on the files of a real cluster, so that a lost hook or a changed format fails."""

import lzma
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

SCRIPT_DIRECTORY = Path(__file__).parents[2] / "benchmarks/stage_trace"
EXPECTED_STAGES = [
    "origin: waits for the batch cut",
    "network to relay, beyond the one-way delay",
    "reader: remote log, waits for its write",
    "reader: apply queue and turn",
    "A: commit",
    "broadcast to reader, beyond that delay",
]


def run_program(*arguments: object, **variables: str) -> str:
    command = list(map(str, arguments))
    return subprocess.run(command, env=os.environ | variables, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.fixture
def trace_paths(tmp_path: Path) -> Iterator[list[Path]]:
    """The traces of a run on two regions."""
    binary, schema_path = os.environ["LATCHDB_BINARY"], tmp_path / "schema.toml"
    schema_path.write_text(run_program(binary, "bench", "schema"))
    cluster = [binary, "cluster", f"--directory={tmp_path / 'cluster'}"]
    start = [*cluster, "start", f"--schema={schema_path}", "--regions=eu,us", "--round-trip-ms=40"]
    try:
        run_program(*start, LATCHDB_TRACE_FILE=str(tmp_path / "{name}.trace"), LATCHDB_TRACE_SAMPLE="2")
        load = ["--keys=3000", "--rate=1000", "--warmup-s=1", "--duration-s=7", "--mix=slots=50"]
        run_program(binary, "bench", "run", f"--cluster={tmp_path / 'cluster/cluster.json'}", *load)
        yield sorted(tmp_path.glob("*.trace"))
    finally:
        run_program(*cluster, "stop")


def test_analysis_resolves_the_stages_of_raw_and_packed_traces(trace_paths: list[Path]) -> None:
    packed_paths = [path.with_suffix(".xz") for path in trace_paths]
    for path, packed_path in zip(trace_paths, packed_paths, strict=True):
        options = [f"--trace={path}", "--last-s=3600", f"--output={packed_path}"]
        run_program(sys.executable, SCRIPT_DIRECTORY / "collect_trace.py", "pack", *options)
        assert b"player" not in path.read_bytes() + lzma.decompress(packed_path.read_bytes())
    for paths in (trace_paths, packed_paths):
        options = ["--round-trip-ms=40", "--skip-s=0"]
        analysis = run_program(sys.executable, SCRIPT_DIRECTORY / "analyze_trace.py", *options, *paths)
        assert analysis.startswith("6 replicas")
        assert [stage for stage in EXPECTED_STAGES if stage not in analysis] == [], analysis
        # A seal needs two one-way delays.
        assert float(re.findall(r"to finality: \d+ samples; p50 ([\d.]+)", analysis)[0]) >= 40

#!/usr/bin/env python3
"""Compares counter increments with Valkey: three replicas of two cores each, equal durability, one generator.

For each case, short trials select each system's best settings. The systems then run in turn at
those settings, on fresh processes and directories. Requires taskset, and valkey-server in PATH.
"""

import argparse
import contextlib
import itertools
import json
import shutil
import signal
import socket
import statistics
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path

from peer_systems import start_valkey_shard
from pinned_cluster import DEFAULT_BINARY, REPLICA_COUNT, CoreAssignment, assign_cores, run_command, start_cluster

CORES_PER_REPLICA = 2
TRIAL_DURATION_S = 2
WARMUP_S = 1
# Connections and items per pipeline.
PIPELINED_SHAPES = [(12, 250), (12, 2000), (48, 2000), (24, 16000)]
UNPIPELINED_SHAPES = [(240, 1), (2400, 1)]
VALKEY_IO_THREAD_COUNTS = [1, 2]


@dataclass(frozen=True)
class Case:
    """A load, and the interfaces through which latchdb takes it. Valkey always takes plain RESP."""

    arguments: list[str]
    interfaces: list[str]
    shapes: list[tuple[int, int]]


CASES = {
    "updates": Case([], ["client", "resp"], PIPELINED_SHAPES),
    "queries": Case(["--queries"], ["client", "resp"], PIPELINED_SHAPES),
    "short-queries": Case(["--queries"], ["client", "resp"], [(12, 250)]),
    "unpipelined": Case([], ["resp"], UNPIPELINED_SHAPES),
}


@dataclass(frozen=True)
class Settings:
    """`interface` is `valkey`, or an interface of latchdb. `io_thread_count` applies to Valkey."""

    interface: str
    connection_count: int
    pipeline_length: int
    io_thread_count: int


@dataclass(frozen=True)
class Measurement:
    items_per_s: int
    p99_ms: float | None
    catch_up_ms: int


@dataclass(frozen=True)
class Options:
    latchdb: str
    cores: CoreAssignment
    directory: str | None
    cases: list[str]
    repeat_count: int
    duration_s: int
    key_arguments: list[str]
    output: str | None
    base_port: int | None


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [server.getsockname()[1] for server in servers]


@contextlib.contextmanager
def start_valkey(options: Options, directory: Path, io_thread_count: int) -> Iterator[list[str]]:
    """Yields the arguments that direct the generator to a new primary and its replicas."""
    base_port = options.base_port
    ports = list(range(base_port, base_port + REPLICA_COUNT)) if base_port else find_free_ports(REPLICA_COUNT)
    config = f"io-threads {io_thread_count}\nrepl-backlog-size 256mb"
    with start_valkey_shard(directory, ports, options.cores.replicas, config):
        yield ["--valkey", ",".join(f"127.0.0.1:{port}" for port in ports)]


@contextlib.contextmanager
def start_latchdb(options: Options, directory: Path, interface: str) -> Iterator[list[str]]:
    """Yields the arguments that direct the generator to a new cluster."""
    arguments = [f"--base-port={options.base_port}"] if options.base_port else []
    with start_cluster(options.latchdb, directory, options.cores, arguments) as manifest_path:
        yield ["--cluster", str(manifest_path), "--interface", interface]


def measure_settings(options: Options, case: Case, settings: Settings, duration_s: int, seed: int) -> Measurement:
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        if settings.interface == "valkey":
            system = start_valkey(options, Path(directory), settings.io_thread_count)
        else:
            system = start_latchdb(options, Path(directory), settings.interface)
        with system as target_arguments:
            output = run_command(
                *["taskset", "-c", options.cores.generator, options.latchdb, "bench", "saturate", "--json"],
                *[*target_arguments, *case.arguments, *options.key_arguments],
                f"--connections={settings.connection_count}",
                f"--pipeline={settings.pipeline_length}",
                f"--duration-s={duration_s}",
                f"--warmup-s={WARMUP_S}",
                f"--seed={seed}",
            )
    report = json.loads(output)
    measurement = Measurement(report["items_per_s"], report["latency"]["p99_ms"], report["catch_up_ms"])
    print(f"  {duration_s} s, {settings}: {measurement}", file=sys.stderr)
    return measurement


def select_settings(options: Options, case: Case, interface: str) -> Settings:
    thread_counts = VALKEY_IO_THREAD_COUNTS if interface == "valkey" else [0]
    candidates = [Settings(interface, *shape, count) for shape, count in itertools.product(case.shapes, thread_counts)]
    if len(candidates) == 1:
        return candidates[0]
    return max(candidates, key=lambda trial: measure_settings(options, case, trial, TRIAL_DURATION_S, 0).items_per_s)


def compare_systems(options: Options, case: Case) -> dict[Settings, list[Measurement]]:
    """Returns the runs of each interface, starting with those of Valkey."""
    interfaces = ["valkey", *case.interfaces]
    runs: dict[Settings, list[Measurement]] = {select_settings(options, case, name): [] for name in interfaces}
    for seed in range(1, options.repeat_count + 1):
        for settings, measurements in runs.items():
            measurements.append(measure_settings(options, case, settings, options.duration_s, seed))
    return runs


def print_comparison(case_name: str, runs: dict[Settings, list[Measurement]]) -> None:
    medians = [statistics.median(run.items_per_s for run in measurements) for measurements in runs.values()]
    for (settings, measurements), median in zip(runs.items(), medians, strict=True):
        shape = f"{settings.connection_count} x {settings.pipeline_length}"
        details = ", ".join(
            f"{run.items_per_s:,}/s (p99 {run.p99_ms} ms, lag {run.catch_up_ms} ms)" for run in measurements
        )
        summary = f"{median:>12,.0f}/s {median / medians[0]:>5.1f}x"
        print(f"{case_name:<13} {settings.interface:<7} {shape:>10} {summary}   {details}", flush=True)


def parse_options() -> Options:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--latchdb", default=DEFAULT_BINARY, help="the binary (default: the release build)")
    parser.add_argument("--directory", help="where to create the data directories; it must be on a real disk")
    parser.add_argument("--cases", nargs="+", choices=list(CASES), default=list(CASES))
    parser.add_argument("--repeats", type=int, default=3, help="runs of each system, at least 3")
    parser.add_argument("--duration-s", type=int, default=10, help="the measured time of each run")
    parser.add_argument("--keys", type=int, default=1_000_000, help="the number of counters")
    parser.add_argument("--distribution", choices=["zipf", "uniform"], default="zipf")
    parser.add_argument("--base-port", type=int, help="the first port of either system (default: free ports)")
    parser.add_argument("--output", help="also write every run to this JSON file")
    arguments = parser.parse_args()
    if arguments.repeats < 3:
        parser.error(f"--repeats is {arguments.repeats}: expected at least 3")
    for program in ["taskset", "valkey-server", arguments.latchdb]:
        if shutil.which(program) is None:
            parser.error(f"cannot find the program {program}")
    return Options(
        latchdb=arguments.latchdb,
        cores=assign_cores(CORES_PER_REPLICA),
        directory=arguments.directory,
        cases=arguments.cases,
        repeat_count=arguments.repeats,
        duration_s=arguments.duration_s,
        key_arguments=[f"--keys={arguments.keys}", f"--distribution={arguments.distribution}"],
        output=arguments.output,
        base_port=arguments.base_port,
    )


def main() -> None:
    options = parse_options()
    # Unwinding stops the servers.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    print(run_command("valkey-server", "--version").strip())
    print(f"replicas on cores {' and '.join(options.cores.replicas)}; generator on {options.cores.generator}")
    records = []
    for case_name in options.cases:
        runs = compare_systems(options, CASES[case_name])
        print_comparison(case_name, runs)
        for settings, measurements in runs.items():
            records.append({"case": case_name, **asdict(settings), "runs": [asdict(run) for run in measurements]})
        if options.output:
            Path(options.output).write_text(json.dumps(records, indent=2) + "\n")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Starts a large cluster with TLS on this machine, and prints one line each for its start, idle state, preload and run.

All processes share the cores that this one may use. The figures of each role are the median and the maximum over its
replicas. A peer connection is lasting if it was open both at the end of the phase and LASTING_DURATION_S earlier.
Latencies are in milliseconds, as p50/p99/p99.9/max.
"""

import argparse
import json
import os
import resource
import shlex
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from measure_region import format_latency
from pinned_cluster import DEFAULT_BINARY, read_process_field, read_thread_cpu_ns, run_command

# A connection without messages closes within this time.
LASTING_DURATION_S = 30
WARMUP_S = 3
TCP_ESTABLISHED = "01"
PORTS_PER_REPLICA = 4


@dataclass(frozen=True)
class ProcessSample:
    taken_at_s: float
    cpu_ns: int
    resident_mib: int
    peer_sockets: set[str]
    is_origin: bool
    role_change_count: int


class ClusterSampler:
    """Reads only /proc and the logs, so that sampling costs the replicas nothing."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.replicas = json.loads((directory / "cluster.json").read_text())["replicas"]
        self.peer_ports = {f"{int(replica['peer_address'].rpartition(':')[2]):04X}" for replica in self.replicas}

    def take_samples(self) -> list[ProcessSample]:
        rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
        peer_sockets = {
            f"socket:[{row[9]}]"
            for row in rows
            if row[3] == TCP_ESTABLISHED and not self.peer_ports.isdisjoint([row[1][-4:], row[2][-4:]])
        }
        return [self.sample_process(replica["name"], replica["pid"], peer_sockets) for replica in self.replicas]

    def sample_process(self, name: str, pid: int, peer_sockets: set[str]) -> ProcessSample:
        descriptors = set()
        for path in Path(f"/proc/{pid}/fd").iterdir():
            try:
                descriptors.add(str(path.readlink()))
            except OSError:
                continue  # The descriptor has been closed.
        lines = (self.directory / "logs" / f"{name}.log").read_text().splitlines()
        role_changes = [line for line in lines if "changed role" in line]
        return ProcessSample(
            taken_at_s=time.monotonic(),
            cpu_ns=read_thread_cpu_ns(pid).total(),
            resident_mib=read_process_field(pid, "status", "RssAnon") // 1024,
            peer_sockets=descriptors & peer_sockets,
            is_origin=bool(role_changes) and "is_origin=true" in role_changes[-1],
            role_change_count=len(role_changes),
        )


def format_role(pairs: list[tuple[ProcessSample, ProcessSample]]) -> str:
    figures: dict[str, Callable[[ProcessSample, ProcessSample], float]] = {
        "cpu%": lambda start, end: (end.cpu_ns - start.cpu_ns) / (end.taken_at_s - start.taken_at_s) / 1e7,
        "MiB": lambda _, end: end.resident_mib,
        "connections": lambda _, end: len(end.peer_sockets),
        "lasting": lambda start, end: len(start.peer_sockets & end.peer_sockets),
    }
    columns = {label: [compute_figure(*pair) for pair in pairs] for label, compute_figure in figures.items()}
    return " ".join(f"{label} {statistics.median(values):.3g}/{max(values):.3g}" for label, values in columns.items())


def measure_phase(sampler: ClusterSampler) -> str:
    """Describes the next LASTING_DURATION_S."""
    start_samples = sampler.take_samples()
    time.sleep(LASTING_DURATION_S)
    pairs = list(zip(start_samples, sampler.take_samples(), strict=True))
    parts = [f"{sum(end.role_change_count for _, end in pairs)} role changes since the start"]
    for role, is_origin in [("learners", False), ("origins", True)]:
        if selected := [pair for pair in pairs if pair[1].is_origin == is_origin]:
            parts.append(f"{len(selected)} {role}: {format_role(selected)}")
    return "; ".join(parts)


class Generators:
    """One `latchdb bench` for each region, since one for all would exceed a common limit on descriptors."""

    def __init__(self, arguments: argparse.Namespace, directory: Path, regions: list[str]) -> None:
        manifest_path = directory / "cluster.json"
        manifest = json.loads(manifest_path.read_text())
        coordinator_port = arguments.base_port + PORTS_PER_REPLICA * len(manifest["replicas"]) + 1
        self.binary: str = arguments.generator or arguments.latchdb
        self.regions = regions
        self.result_paths = [str(directory / f"result-{region}.json") for region in regions]
        self.common_arguments = [
            f"--cluster={manifest_path}",
            f"--ca-file={manifest['ca_file']}",
            f"--token-file={manifest['token_file']}",
            f"--keys={arguments.keys}",
            f"--generators={len(regions)}",
            f"--coordinator=127.0.0.1:{coordinator_port}",
        ]
        self.processes: list[subprocess.Popen[str]] = []

    def start_processes(self, subcommand: str, *arguments: str) -> None:
        self.processes = []
        for index, (region, result_path) in enumerate(zip(self.regions, self.result_paths, strict=True)):
            command = [self.binary, "bench", subcommand, *self.common_arguments, *arguments]
            command += [f"--generator={index}", f"--region={region}"]
            command += [f"--output={result_path}"] if subcommand == "run" else []
            self.processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))

    def wait_for_output(self) -> str:
        """Returns the output of the first generator. Exits if any has failed."""
        outputs = [process.communicate()[0] for process in self.processes]
        if any(process.returncode != 0 for process in self.processes):
            sys.exit(f"a generator failed:\n{outputs[0][-500:]}")
        return outputs[0].strip()

    def stop_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def format_report(self) -> str:
        report = json.loads(run_command(self.binary, "bench", "report", "--json", *self.result_paths))
        parts = [f"{report['acknowledged_per_s']:.0f} updates/s"]
        for metric in ["acknowledgement", "threshold", "sealed", "generator_delay"]:
            if metric in report["latencies"]:
                parts.append(f"{metric} {format_latency(report['latencies'][metric])}")
        errors = [f"{code} {error['count']}" for code, error in report["errors"].items()]
        return ", ".join([*parts, *(errors or ["no errors"])])


def measure_load(arguments: argparse.Namespace, sampler: ClusterSampler, generators: Generators) -> None:
    generators.start_processes("preload", f"--rate={arguments.rate}")
    print(f"preload: {generators.wait_for_output()}", flush=True)
    start_time_s = int(time.time()) + 2 + len(sampler.replicas) // 40
    timing = [f"--start-time={start_time_s}", f"--warmup-s={WARMUP_S}", f"--duration-s={arguments.duration_s}"]
    generators.start_processes("run", f"--rate={arguments.rate}", *timing, *shlex.split(arguments.run_arguments))
    time.sleep(max(0, start_time_s + arguments.duration_s - LASTING_DURATION_S - time.time()))
    print(f"loaded: {measure_phase(sampler)}", flush=True)
    generators.wait_for_output()
    print(f"run: {generators.format_report()}", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--latchdb", default=DEFAULT_BINARY, help="the binary (default: the release build)")
    parser.add_argument("--generator", help="another binary for the load generators")
    parser.add_argument("--directory", help="where to create the data directories")
    parser.add_argument("--region-count", type=int, default=5)
    parser.add_argument("--replicas-per-region", type=int, default=200)
    parser.add_argument("--base-port", type=int, default=17000, help="the first of 4 ports per replica, plus two")
    parser.add_argument("--keys", type=int, default=300_000)
    parser.add_argument("--rate", type=int, default=50_000, help="updates per second; 0 skips the preload and the run")
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--start-arguments", default="", help="for `cluster start`")
    parser.add_argument("--run-arguments", default="", help="for `bench run`, such as '--probe-rate 10'")
    arguments = parser.parse_args()
    if arguments.duration_s < LASTING_DURATION_S:
        parser.error(f"--duration-s is {arguments.duration_s}: expected at least {LASTING_DURATION_S}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    # Unwinding stops the servers.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    regions = [f"r{index}" for index in range(arguments.region_count)]
    with tempfile.TemporaryDirectory(dir=arguments.directory) as parent:
        schema_path, directory = Path(parent, "schema.toml"), Path(parent, "cluster")
        schema_path.write_text(run_command(arguments.latchdb, "bench", "schema"))
        cluster = [arguments.latchdb, "cluster", f"--directory={directory}"]
        topology = [f"--regions={','.join(regions)}", f"--replicas-per-region={arguments.replicas_per_region}"]
        options = ["--tls", "--no-proxy", f"--schema={schema_path}", f"--base-port={arguments.base_port}"]
        options += ["--set=limits.network_threads=1", "--set=limits.shutdown_timeout_ms=1"]
        generators = None
        try:
            started_at_s = time.monotonic()
            run_command(*cluster, "start", *topology, *options, *shlex.split(arguments.start_arguments))
            duration_s, core_count = time.monotonic() - started_at_s, len(os.sched_getaffinity(0))
            sampler = ClusterSampler(directory)
            cpu_s = statistics.mean(read_thread_cpu_ns(replica["pid"]).total() for replica in sampler.replicas) / 1e9
            print(f"start: {duration_s:.1f} s on {core_count} cores, {cpu_s:.2f} s of CPU a replica", flush=True)
            time.sleep(LASTING_DURATION_S)
            print(f"idle: {measure_phase(sampler)}", flush=True)
            if arguments.rate > 0:
                generators = Generators(arguments, directory, regions)
                measure_load(arguments, sampler, generators)
        finally:
            if generators is not None:
                generators.stop_processes()
            subprocess.run([*cluster, "stop"], capture_output=True, check=False)


if __name__ == "__main__":
    main()

"""Starts a one-region cluster in which each replica, and the load generator, has its own cores."""

import contextlib
import json
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

REPLICA_COUNT = 3
MIN_GENERATOR_CORE_COUNT = 2
DEFAULT_BINARY = str(Path(__file__).resolve().parent.parent / "target/release/latchdb")


@dataclass(frozen=True)
class CoreAssignment:
    """Each value is a core list for taskset."""

    replicas: list[str]
    generator: str


def assign_cores(cores_per_replica: int, replica_count: int = REPLICA_COUNT) -> CoreAssignment:
    """Divides the cores that this process may use. The generator gets those that the replicas do not need.

    If `cores_per_replica` is 0, all processes share all cores.
    """
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    if cores_per_replica == 0:
        return CoreAssignment([",".join(cores)] * replica_count, ",".join(cores))
    server_core_count = replica_count * cores_per_replica
    if len(cores) < server_core_count + MIN_GENERATOR_CORE_COUNT:
        sys.exit(f"{len(cores)} cores are available: expected {server_core_count + MIN_GENERATOR_CORE_COUNT}")
    starts = range(0, server_core_count, cores_per_replica)
    replicas = [",".join(cores[start : start + cores_per_replica]) for start in starts]
    return CoreAssignment(replicas, ",".join(cores[server_core_count:]))


def read_thread_cpu_ns(pid: int) -> Counter[str]:
    """Returns the CPU time of the process by thread name."""
    return read_scheduler_ns(pid, 0)


def read_thread_queue_ns(pid: int) -> Counter[str]:
    """Returns the time for which the threads of the process were runnable without a core, by thread name."""
    return read_scheduler_ns(pid, 1)


def read_scheduler_ns(pid: int, field_index: int) -> Counter[str]:
    times: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            times[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[field_index])
        except OSError:
            continue  # The thread has exited.
    return times


def read_process_field(pid: int, file_name: str, field: str) -> int:
    lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field))


def run_command(*arguments: str) -> str:
    process = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        sys.exit(f"{' '.join(arguments)} failed:\n{process.stdout[-500:]}{process.stderr}")
    return process.stdout


@contextlib.contextmanager
def start_cluster(
    binary: str, directory: Path, cores: CoreAssignment, start_arguments: Sequence[str] = (), schema: str = ""
) -> Iterator[Path]:
    """Yields the path of the cluster.json of a new cluster that has `schema`, or else the benchmark's."""
    schema_path, manifest_path = directory / "schema.toml", directory / "cluster/cluster.json"
    schema_path.write_text(schema or run_command(binary, "bench", "schema"))
    cluster = [binary, "cluster", "--directory", str(manifest_path.parent)]
    try:
        # A replica sizes its thread pool at start-up, from the cores that it may use.
        start = ["start", "--schema", str(schema_path), "--no-proxy", "--set=limits.shutdown_timeout_ms=1"]
        run_command("taskset", "-c", cores.replicas[0], *cluster, *start, *start_arguments)
        replicas = json.loads(manifest_path.read_text())["replicas"]
        for replica, core_list in zip(replicas, cores.replicas, strict=True):
            run_command("taskset", "--all-tasks", "--cpu-list", "--pid", core_list, str(replica["pid"]))
        yield manifest_path
    finally:
        subprocess.run([*cluster, "stop"], capture_output=True, check=False)

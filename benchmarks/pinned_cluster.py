"""Starts a three-replica cluster in which each replica, and the load generator, has its own cores."""

import contextlib
import json
import os
import subprocess
import sys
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


def assign_cores(cores_per_replica: int) -> CoreAssignment:
    """Divides the cores that this process may use. The generator gets those that the replicas do not need."""
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    server_core_count = REPLICA_COUNT * cores_per_replica
    if len(cores) < server_core_count + MIN_GENERATOR_CORE_COUNT:
        sys.exit(f"{len(cores)} cores are available: expected {server_core_count + MIN_GENERATOR_CORE_COUNT}")
    starts = range(0, server_core_count, cores_per_replica)
    replicas = [",".join(cores[start : start + cores_per_replica]) for start in starts]
    return CoreAssignment(replicas, ",".join(cores[server_core_count:]))


def run_command(*arguments: str) -> str:
    process = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        sys.exit(f"{' '.join(arguments)} failed:\n{process.stdout[-500:]}{process.stderr}")
    return process.stdout


@contextlib.contextmanager
def start_cluster(
    binary: str, directory: Path, cores: CoreAssignment, start_arguments: Sequence[str] = ()
) -> Iterator[Path]:
    """Yields the path of the cluster.json of a new cluster that has the benchmark schema."""
    schema_path, manifest_path = directory / "schema.toml", directory / "cluster/cluster.json"
    schema_path.write_text(run_command(binary, "bench", "schema"))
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

#!/usr/bin/env python3
"""Measures three replicas on this machine whose data is several times their memory limit.

It preloads the benchmark's keys and a history of final rounds, and runs the benchmark. It then times cold reads, a
restart and the repair of an emptied replica. It prints one JSON object for each step, and fails on any wrong answer.
"""

import argparse
import hashlib
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

from pinned_cluster import DEFAULT_BINARY, REPLICA_COUNT, assign_cores, run_command, start_cluster

MIB = 1 << 20
# One slot of this size takes as much memory as a final round of the benchmark, and needs one update instead of 64.
ROUND_BYTES = 896
PIPELINE_LENGTH = 500
HISTORY_SCHEMA = '[keyspaces.history]\ntype = "slots(1)"\n'


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", default=DEFAULT_BINARY, help="the latchdb executable")
    parser.add_argument("--directory", help="where the temporary data directories are created")
    parser.add_argument("--base-port", default="7000", help="the first port of the cluster")
    parser.add_argument("--cores-per-replica", type=int, default=2, help="the generator gets the remaining cores")
    parser.add_argument("--limit-mib", type=int, default=4096, help="memory_limit_bytes, in MiB")
    parser.add_argument("--data-factor", type=float, default=4, help="the size of the history, in limits")
    parser.add_argument(
        "--random-bytes", type=int, default=64, help=f"of each round's {ROUND_BYTES}; the rest compresses, to save disk"
    )
    parser.add_argument("--keys", default="30000000", help="the mutable keys of the benchmark")
    parser.add_argument("--rate", default="2000000", help="updates a second")
    parser.add_argument("--duration-s", default="300", help="the length of the benchmark")
    return parser.parse_args()


def build_round(index: int, random_bytes: int, round_bytes: int = ROUND_BYTES) -> bytes:
    return hashlib.shake_128(b"%d" % index).digest(random_bytes).ljust(round_bytes, b".")


def encode_command(*words: bytes) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def open_connection(address: str) -> socket.socket:
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=60)


def fill_rounds(address: str, indexes: range, random_bytes: int, round_bytes: int = ROUND_BYTES) -> None:
    """Repeats each update until it is acknowledged, since the log limits the rate."""
    with open_connection(address) as connection, connection.makefile("rb") as replies:
        for start in range(0, len(indexes), PIPELINE_LENGTH):
            commands = [
                encode_command(b"FILL", b"history:%d" % index, b"0", build_round(index, random_bytes, round_bytes))
                for index in indexes[start : start + PIPELINE_LENGTH]
            ]
            deadline = time.monotonic() + 300
            while commands:
                connection.sendall(b"".join(commands))
                errors = {command: reply for command in commands if (reply := replies.readline())[:1] in (b"-", b"")}
                if errors and time.monotonic() > deadline:
                    raise TimeoutError(f"{address} keeps replying {errors.popitem()[1]!r}")
                commands = list(errors)
                time.sleep(0.1 if errors else 0)


def time_cold_reads(address: str, round_count: int, random_bytes: int) -> dict[str, float]:
    latencies_ms = []
    with open_connection(address) as connection, connection.makefile("rb") as replies:
        connection.sendall(encode_command(b"SESSION", b"new"))
        replies.readline()
        for index in random.sample(range(round_count // 2), 2000):
            expected = encode_command(build_round(index, random_bytes))
            started_at = time.perf_counter()
            connection.sendall(encode_command(b"FINAL", b"history:%d" % index))
            reply = replies.readline()
            if not expected.startswith(reply) or reply + replies.read(len(expected) - len(reply)) != expected:
                sys.exit(f"history:{index} has a wrong value, which starts with {reply!r}")
            latencies_ms.append(1000 * (time.perf_counter() - started_at))
        connection.sendall(encode_command(b"FILL", b"history:%d" % (round_count // 2), b"0", b"other"))
        if not (reply := replies.readline()).startswith(b"-SEALED"):
            sys.exit(f"a change to a cold round got {reply!r}")
    latencies_ms.sort()
    return {f"p{percent}_ms": round(latencies_ms[len(latencies_ms) * percent // 100], 3) for percent in (50, 99)}


class Cluster:
    def __init__(self, binary: str, manifest_path: Path) -> None:
        self.binary = binary
        self.manifest_path = manifest_path

    def list_replicas(self) -> list[dict[str, Any]]:
        return list(json.loads(self.manifest_path.read_text())["replicas"])

    def get_status(self, index: int) -> dict[str, Any]:
        with urllib.request.urlopen(f"http://{self.list_replicas()[index]['http_address']}/status") as response:
            return dict(json.load(response))

    def run_subcommand(self, *arguments: str) -> str:
        return run_command(self.binary, "cluster", "--directory", str(self.manifest_path.parent), *arguments)

    def sample_memory(self, index: int) -> tuple[int, int]:
        """Returns the MiB of the store and of the process, or zeros if the replica is not running."""
        try:
            page_count = int(Path(f"/proc/{self.list_replicas()[index]['pid']}/statm").read_text().split()[1])
            return self.get_status(index)["memory_bytes"] // MIB, page_count * os.sysconf("SC_PAGE_SIZE") // MIB
        except OSError:
            return 0, 0

    def measure_step(self, name: str, run_step: Callable[[], object]) -> None:
        """Prints the duration and the result of run_step, and the memory and the files of each replica."""
        started_at = time.monotonic()
        samples: list[list[tuple[int, int]]] = []
        with ThreadPoolExecutor() as executor:
            future = executor.submit(lambda: (run_step(), time.monotonic() - started_at))
            while not future.done() or not samples:
                wait([future], timeout=0.5)
                samples.append([self.sample_memory(index) for index in range(REPLICA_COUNT)])
        result, seconds = future.result()
        statuses = [self.get_status(index) for index in range(REPLICA_COUNT)]
        report = {
            "step": name,
            "seconds": round(seconds, 2),
            "max_store_mib": [max(sample[index][0] for sample in samples) for index in range(REPLICA_COUNT)],
            "max_process_mib": [max(sample[index][1] for sample in samples) for index in range(REPLICA_COUNT)],
            "store_mib_each_30_s": [sample[0][0] for sample in samples[::60]],
        }
        for field in (
            "key_count",
            "cold_key_count",
            "cold_file_count",
            "cold_file_bytes",
            "cold_index_bytes",
            "alarms",
        ):
            report[field] = [status[field] for status in statuses]
        for field in ("cold_loads", "cold_flushed_bytes", "cold_merged_bytes"):
            report[field] = [status["counters"][field] for status in statuses]
        print(json.dumps({**report, "result": result}), flush=True)

    def compute_digest(self, address: str) -> str:
        options = ["--json", f"--address={address}", "--timeout-seconds=600"]
        return str(json.loads(run_command(self.binary, "status", *options))["digest"])

    def compare_digests(self) -> None:
        deadline = time.monotonic() + 120
        while len({self.compute_digest(replica["resp_address"]) for replica in self.list_replicas()}) > 1:
            if time.monotonic() > deadline:
                sys.exit("the digests differ")

    def start_first_replica(self) -> None:
        """Returns when the replica is ready, which can take longer than `cluster restart` waits."""
        command = [self.binary, "cluster", "--directory", str(self.manifest_path.parent), "restart"]
        subprocess.run([*command, self.list_replicas()[0]["name"]], capture_output=True, check=False)
        deadline = time.monotonic() + 1800
        while not self.get_status(0)["is_ready"]:
            if time.monotonic() > deadline:
                sys.exit("the replica did not become ready")
            time.sleep(0.1)


def evict_page_cache(directory: Path) -> None:
    for path in directory.glob("cold-" + "?" * 16):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_steps(arguments: argparse.Namespace, cluster: Cluster) -> None:
    cores, directory = assign_cores(arguments.cores_per_replica), cluster.manifest_path.parent
    addresses = [replica["resp_address"] for replica in cluster.list_replicas()]
    round_count = int(arguments.data_factor * arguments.limit_mib * MIB / ROUND_BYTES)
    cluster_option = f"--cluster={cluster.manifest_path}"

    def fill_history() -> None:
        shares = [range(index, round_count, REPLICA_COUNT) for index in range(REPLICA_COUNT)]
        with ProcessPoolExecutor(REPLICA_COUNT) as executor:
            list(executor.map(fill_rounds, addresses, shares, [arguments.random_bytes] * REPLICA_COUNT))

    def run_benchmark(*options: str) -> None:
        command = [arguments.binary, "bench", *options, cluster_option, "--keys", arguments.keys]
        print(run_command("taskset", "-c", cores.generator, *command), file=sys.stderr)

    (directory / "history.toml").write_text(HISTORY_SCHEMA)
    run_command(arguments.binary, "schema", "apply", str(directory / "history.toml"), f"--address={addresses[0]}")
    cluster.measure_step("preload", lambda: run_benchmark("preload"))
    cluster.measure_step("history", fill_history)
    options = ["run", "--rate", arguments.rate, "--duration-s", arguments.duration_s]
    cluster.measure_step("benchmark", lambda: run_benchmark(*options))
    name = cluster.list_replicas()[0]["name"]
    data_directory = Path(cluster.list_replicas()[0]["data_directory"])
    evict_page_cache(data_directory)
    cluster.measure_step("cold_reads", lambda: time_cold_reads(addresses[0], round_count, arguments.random_bytes))
    cluster.run_subcommand("kill", name)
    cluster.measure_step("restart", cluster.start_first_replica)
    cluster.measure_step("digests", cluster.compare_digests)
    cluster.run_subcommand("kill", name)
    shutil.rmtree(data_directory)
    cluster.measure_step("repair", cluster.start_first_replica)
    cluster.measure_step("digests", cluster.compare_digests)


def main() -> None:
    arguments = parse_arguments()
    options = [f"--set=settings.memory_limit_bytes={arguments.limit_mib * MIB}", f"--base-port={arguments.base_port}"]
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        start_cluster(arguments.binary, Path(directory), assign_cores(arguments.cores_per_replica), options) as path,
    ):
        run_steps(arguments, Cluster(arguments.binary, path))


if __name__ == "__main__":
    main()

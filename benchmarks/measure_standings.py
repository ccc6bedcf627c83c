#!/usr/bin/env python3
"""Measures the cost of `ranked = true` on three replicas with cores of their own.

Each run starts a cluster, gives every player one score, and then sends further wins to random players as fast as the replicas
acknowledge them. It prints the engine's time for an acknowledged win, and the memory of a key. A ranked run also times pages.
"""

import argparse
import json
import random
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

from emulated_network import compile_native
from pinned_cluster import (
    DEFAULT_BINARY,
    assign_cores,
    read_process_field,
    read_thread_cpu_ns,
    run_command,
    start_cluster,
)

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/faults"))
from lib.resp import parse_address

SCHEMA = "keyspaces.wins = {{ type = 'tally', progress_cap = 1_000_000_000, ranked = {is_ranked} }}"
SAMPLE_COUNT = 1000
PAGE_WIN_RATE = 100_000
# The generator is limited by its commands in flight, and not by this rate.
UNLIMITED_RATE = 100_000_000


def time_commands(connection: socket.socket, commands: Iterable[str]) -> str:
    """Times each inline command up to the reply to a following PING. Python needs longer to parse a page than the replica to build it."""
    durations = []
    for command in commands:
        reply, started_at = b"", time.perf_counter()
        connection.sendall(f"{command}\r\nPING\r\n".encode())
        while not reply.endswith(b"+PONG\r\n"):
            reply += connection.recv(1 << 16) or sys.exit("the replica has closed the connection")
        durations.append((time.perf_counter() - started_at) * 1000)
        if reply.startswith(b"-") or (command.endswith("COUNT 100") and not reply.startswith(b"*100\r")):
            sys.exit(f"{command} replies {reply[:200]!r}")
    return f"{statistics.median(durations):.2f}/{sorted(durations)[len(durations) * 99 // 100]:.2f} ms"


def time_pages(address: str, score_count: int) -> None:
    connection = socket.create_connection(parse_address(address))
    time_commands(connection, ["SESSION NEW"])
    scores = [f"1{random.randrange(score_count)}" for _ in range(SAMPLE_COUNT)]
    top = time_commands(connection, ["STANDINGS wins REACHED 1 DESCENDING COUNT 100"] * SAMPLE_COUNT)
    above = time_commands(connection, [f"STANDINGS wins ABOVE {score}" for score in scores])
    page = time_commands(connection, [f"STANDINGS wins REACHED {score} COUNT 100" for score in scores])
    print(f"  p50/p99 of the top 100 {top}; at random scores, of ABOVE {above}, and of a page of 100 rows {page}")


def measure_run(options: argparse.Namespace, is_ranked: bool) -> None:
    cores, schema = assign_cores(options.cores_per_replica), SCHEMA.format(is_ranked=str(is_ranked).lower())
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(options.binary, Path(name), cores, ["--base-port", str(options.base_port)], schema) as manifest,
    ):
        replicas = json.loads(manifest.read_text())["replicas"]
        addresses, pids = [replica["resp_address"] for replica in replicas], [replica["pid"] for replica in replicas]
        generator = [
            "taskset",
            "-c",
            cores.generator,
            str(compile_native("resp_load", Path(name))),
            ",".join(addresses),
        ]

        def send_commands(count: int, template: str) -> None:
            start_ns, started_at = sum(read_thread_cpu_ns(pid)["engine"] for pid in pids), time.monotonic()
            summary = run_command(*generator, *map(str, [6, UNLIMITED_RATE, count, 5000]), template).strip()
            count -= int(re.findall(r"(\d+) errors", summary)[0])
            rate = count / (time.monotonic() - started_at)
            engine_ns = (sum(read_thread_cpu_ns(pid)["engine"] for pid in pids) - start_ns) / len(pids) / count
            key_bytes = min(read_process_field(pid, "status", "VmRSS") for pid in pids) * 1024 / options.player_count
            print(
                f"  {rate:,.0f}/s, {engine_ns:.0f} ns of each engine, {key_bytes:.1f} resident bytes a key: {summary}"
            )

        print(f"ranked = {is_ranked}: the first scores, and then wins")
        send_commands(options.player_count, f"TALLY wins:p%d1 first 1%r{options.score_count}")
        send_commands(options.win_count, f"TALLY wins:p%r{options.player_count} m%d1")
        if is_ranked:
            time_pages(addresses[0], options.score_count)
            arguments = map(str, [6, PAGE_WIN_RATE, 3 * PAGE_WIN_RATE, 5000])
            template = f"TALLY wins:p%r{options.player_count} late%d1"
            with subprocess.Popen([*generator, *arguments, template], stdout=subprocess.DEVNULL):
                print(f"  beside {PAGE_WIN_RATE:,} wins a second:")
                time.sleep(1)
                time_pages(addresses[0], options.score_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--cores-per-replica", type=int, default=2)
    parser.add_argument("--player-count", type=int, default=10_000_000)
    parser.add_argument("--win-count", type=int, default=10_000_000)
    parser.add_argument("--score-count", type=int, default=100, help="the number of distinct first scores")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for is_ranked in [False, True] * options.repeats:
        measure_run(options, is_ranked)


if __name__ == "__main__":
    main()

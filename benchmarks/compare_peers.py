#!/usr/bin/env python3
"""Runs the prize job on three replicas of latchdb, Valkey and PostgreSQL, with equal cores and durability.

Each system counts a win once by its UUID, syncs it on two replicas before the acknowledgement, and records a prize event
at 100 wins. Players follow Zipf 0.99 over a million, and 1% of the wins are repetitions. The driver checks every
threshold answer, and at every replica it checks sampled counts, all prizes, the best 100 scores and sampled ranks.

Build the driver with `cargo build --release -p latchdb-peer-driver`, and put the peers' programs into PATH. To alternate
the systems, repeat them. Latencies are p50/p99 in ms, and CPU time is that of the replicas' cores for one item.

  memory           10 million batched wins into an empty store, and the resident bytes for a win
  1, 100, 2000     one win in flight on each of so many connections
  pipe, token      pipelines of plain commands, without and with AFTER
  batch            one request for each pipeline
  r1 to rbatch     the same for threshold reads
  prize, prize20k  from a 100th win to a reader at another replica, at 500 or 20,000 wins a second
  top1 to rank48   1 or 48 readers of a leaderboard of a million, beside 50,000 updates a second
  scores           pipelines that raise the scores of that leaderboard

These choices favour the peers: Valkey receives a 64-bit hash of each ID, never rewrites its log, and can show an event
before it is durable. Shards have equal loads. PostgreSQL takes no checkpoint, and its pipelines share no players.
A leaderboard row of Valkey sometimes ends without a reply, for an unknown reason. The script then fails after 30 s.
"""

import argparse
import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from peer_systems import STARTERS, PeerCluster, SystemOptions
from pinned_cluster import (
    DEFAULT_BINARY,
    CoreAssignment,
    assign_cores,
    read_process_field,
    read_thread_cpu_ns,
    run_command,
)

FILL_TIMEOUT_S = 30
BOARD_UPDATES = "scores:plain:50000/s"
# The name of each row, and the loads that run together for it. The row reports the last load.
WIN_ROWS = {
    "1": "wins:plain:1x1",
    "100": "wins:plain:100x1",
    "2000": "wins:plain:2000x1",
    "pipe": "wins:plain:24x4000",
    "token": "wins:token:24x4000",
    "batch": "wins:batch:24x4000",
}
READ_ROWS = {
    "r1": "thresholds:plain:1x1",
    "r100": "thresholds:plain:100x1",
    "r2000": "thresholds:plain:2000x1",
    "rpipe": "thresholds:plain:144x200",
    "rtoken": "thresholds:token:144x200",
    "rbatch": "thresholds:batch:144x200",
}
PRIZE_ROWS = {"prize": "wins:plain:500/s prizes:plain:1x1", "prize20k": "wins:plain:20000/s prizes:plain:1x1"}
BOARD_ROWS = {
    "top1": f"{BOARD_UPDATES} top:plain:1x1",
    "top48": f"{BOARD_UPDATES} top:plain:48x1",
    "rank1": f"{BOARD_UPDATES} rank:plain:1x1",
    "rank48": f"{BOARD_UPDATES} rank:plain:48x1",
    "scores": "scores:plain:12x1000",
}
# PostgreSQL reaches its highest rate with shorter pipelines, which also end within the measured time.
POSTGRES_ROWS = {"pipe": "wins:plain:24x50", "batch": "wins:batch:24x500", "rpipe": "thresholds:plain:48x100"}
LATCHDB_ONLY_ROWS = {"token", "rtoken", "rbatch"}
Report = dict[str, Any]


def format_number(value: float) -> str:
    for suffix, scale in [("M", 1e6), ("k", 1e3)]:
        if value >= scale * 0.9995:
            return f"{value / scale:.3g}{suffix}"
    return f"{value:.3g}" if value >= 1 else f"{value:.2f}"[1:]


def format_latencies(load: Report) -> str:
    return f"{format_number(load['p50_ms'])}/{format_number(load['p99_ms'])}"


def format_row(name: str, report: Report) -> str:
    load = report["loads"][-1]
    if name in PRIZE_ROWS:
        return f"{format_latencies(load)} ack {format_latencies(report['loads'][0])}"
    text = f"{format_number(load['rate'])} {format_latencies(load)}"
    if name in BOARD_ROWS:
        updates = report["loads"][0]
        return f"{text} w{format_number(updates['rate'])} {format_number(updates['p99_ms'])}"
    retries = f" retries {report['retry_count']}" if report["retry_count"] else ""
    return f"{text} {format_number(report['cores'] * 1e6 / max(load['rate'], 1))}us{retries}"


def read_resident_bytes(cluster: PeerCluster) -> int:
    return sum(read_process_field(pid, "status", "VmRSS") * 1024 for pid in cluster.pids)


def read_cluster_cpu_ns(cluster: PeerCluster) -> Counter[str]:
    return sum(map(read_thread_cpu_ns, cluster.pids), Counter())


def measure_system(
    arguments: argparse.Namespace, cores: CoreAssignment, system: str, cluster: PeerCluster
) -> Iterator[tuple[str, str]]:
    """Yields the name and the text of each row."""
    used_count = 1 if arguments.single_replica else None
    shards = "/".join(",".join(f"127.0.0.1:{port}" for port in ports[:used_count]) for ports in cluster.shards)
    server_cores = ",".join(dict.fromkeys(",".join(cores.replicas[:used_count]).split(",")))
    command = ["taskset", "-c", cores.generator, arguments.driver, system, shards, server_cores]
    selected_names = set(arguments.rows) - (set() if system == "latchdb" else LATCHDB_ONLY_ROWS)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as driver:

        def run_step(step: str) -> Report:
            assert driver.stdin and driver.stdout
            driver.stdin.write(step + "\n")
            return dict(json.loads(driver.stdout.readline() or sys.exit(f"the driver failed in the step {step!r}")))

        def run_row(name: str, loads: str) -> tuple[str, str]:
            start_ns = read_cluster_cpu_ns(cluster)
            text = format_row(name, run_step(f"run {arguments.duration_s * (2 if name in PRIZE_ROWS else 1)} {loads}"))
            if arguments.threads:
                times_ns = read_cluster_cpu_ns(cluster) - start_ns
                text += "".join(f" {thread}={ns / times_ns.total():.0%}" for thread, ns in times_ns.most_common(3))
            return name, text

        def run_rows(rows: dict[str, str]) -> Iterator[tuple[str, str]]:
            for name in filter(selected_names.__contains__, rows):
                yield run_row(name, POSTGRES_ROWS.get(name, rows[name]) if system == "postgres" else rows[name])

        if arguments.capped:
            run_step("expect-cap")
        if "memory" in selected_names:
            empty_bytes = read_resident_bytes(cluster)
            loads = (POSTGRES_ROWS if system == "postgres" else WIN_ROWS)["batch"]
            report = run_step(f"fill {FILL_TIMEOUT_S} {arguments.fill_wins} {loads}")
            yield "fill", format_row("fill", report)
            run_step("check-wins")
            time.sleep(1)
            used_bytes = read_resident_bytes(cluster) - empty_bytes or run_step("table-bytes")["bytes"]
            yield "memory", f"{used_bytes / report['win_count']:.0f}B of {format_number(report['win_count'])}"
        yield from run_rows(PRIZE_ROWS | WIN_ROWS)
        run_step("check-wins")
        yield from run_rows(READ_ROWS)
        for index, loads in enumerate(arguments.load):
            yield run_row(f"#{index}", loads)
            run_step("check-wins")
        if selected_names & BOARD_ROWS.keys():
            run_step("load-board")
            run_step("check-board")
            yield from run_rows(BOARD_ROWS)
            run_step("check-board")


def assign_single_replica_cores(core_count: int) -> CoreAssignment:
    """The first replica gets `core_count` cores, and the two others share one."""
    assignment = assign_cores(core_count + 1, replica_count=1)
    first_cores, _, shared_core = assignment.replicas[0].rpartition(",")
    return CoreAssignment([first_cores, shared_core, shared_core], assignment.generator)


def parse_arguments() -> argparse.Namespace:
    row_names = ["memory", *PRIZE_ROWS, *WIN_ROWS, *READ_ROWS, *BOARD_ROWS]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    system_syntax = "floor, latchdb[,SHARDS,SETTING..,BINARY], valkey[,SHARDS,IO_THREADS] or postgres[,SETTING..]"
    parser.add_argument("systems", nargs="+", help=system_syntax)
    parser.add_argument("--latchdb", default=DEFAULT_BINARY, help="the binary (default: the release build)")
    parser.add_argument("--driver", default=f"{DEFAULT_BINARY}-peer-driver", help="(default: the release build)")
    parser.add_argument("--directory", required=True, help="where to create the data directories, on a real disk")
    parser.add_argument("--base-port", type=int, default=19000, help="the first of 20 ports for each shard")
    parser.add_argument("--cores-per-replica", type=int, default=2, help="with 0, all processes share all cores")
    parser.add_argument("--single-replica", action="store_true", help="loads only one replica, to spare cores")
    parser.add_argument("--duration-s", type=float, default=2, help="the measured time of each row")
    parser.add_argument("--fill-wins", type=int, default=10_000_000, help="the wins of the row `memory`")
    parser.add_argument("--rows", type=lambda text: text.split(","), default=row_names, help=",".join(row_names))
    parser.add_argument("--load", action="append", default=[], help="an extra row, such as wins:plain:12x50")
    parser.add_argument("--capped", action="store_true", help="latchdb and Valkey stop counting a player at 100")
    parser.add_argument("--threads", action="store_true", help="also print the busiest threads of the first replica")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.rows) - set(row_names):
        parser.error(f"--rows has the unknown names {sorted(unknown_names)}")
    if unknown_names := {system.split(",")[0] for system in arguments.systems} - {"floor", *STARTERS}:
        parser.error(f"unknown systems: {sorted(unknown_names)}")
    if arguments.single_replica and (arguments.cores_per_replica == 0 or PRIZE_ROWS.keys() & arguments.rows):
        parser.error("--single-replica needs --cores-per-replica above 0, and --rows without the prize rows")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    # Unwinding stops the servers.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = (assign_single_replica_cores if arguments.single_replica else assign_cores)(arguments.cores_per_replica)
    options = SystemOptions(
        os.path.abspath(arguments.latchdb), cores, arguments.base_port, arguments.capped, not arguments.single_replica
    )
    for specification in arguments.systems:
        system, *settings = specification.split(",")
        print(f"[{specification}]", end=" ", flush=True)
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            if system == "floor":
                report = json.loads(run_command(arguments.driver, "floor", directory, f"127.0.0.1:{options.base_port}"))
                print(*(f"{name} {format_latencies(load)}" for name, load in report.items()), sep=" | ")
                continue
            with STARTERS[system](options, Path(directory).resolve(), settings) as cluster:
                for name, text in measure_system(arguments, cores, system, cluster):
                    print(name, text, end=" | ", flush=True)
        print(flush=True)


if __name__ == "__main__":
    main()

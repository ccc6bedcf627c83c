#!/usr/bin/env python3
"""Measures how long local replicas take to catch up. Each scenario starts and preloads its own cluster.

  heal     cuts one region off (or, with --cut-all, every region) under load, and heals --recovery-s before it ends
  empty    restarts one replica without its data while the load continues
  restart  kills one failure group, and restarts it with its data while the load continues
  pause    pauses one failure group while the load continues

Options that this script does not know are passed to `latchdb bench run`, whose reports go to bench.txt in --directory.
This is a 1/16 model of an aged store and a cut of 10 minutes at peak, with a quarter of the statistics:

  measure_repair.py heal --directory heal --regions 2 --keys 1875000 --rate 600000 --fault-s 30 --earlier-wins 30 \\
      --region-weights us-east=4 --mix tally=21,slots=4,counter=56,max=17,leaderboard=2 \\
      --set settings.memory_limit_bytes=201326592 --set settings.replication.state_delta_threshold_bytes=4194304
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from heal_phases import print_phases
from pinned_cluster import DEFAULT_BINARY, run_command

POLL_INTERVAL_S = 0.05
TIMEOUT_S = 120
# A cluster has converged once no replica has repaired or applied anything for this long.
QUIET_PERIOD_S = 2
# A replica under load is current once it lags by less than this behind every origin.
CURRENT_LAG_MS = 500
REGION_NAMES = ["us-east", "us-west", "eu", "ap", "sa"]
PEAK_ROUND_TRIPS_MS = [[65, 85, 160, 115], [145, 105, 175], [225, 205], [260]]
PEAK_TALLY_AND_SLOT_RATE = 120_000
AGEING_RATE = 1_200_000

JsonObject = dict[str, Any]


@dataclass(frozen=True)
class Cluster:
    options: argparse.Namespace
    bench_arguments: list[str]
    replicas: list[JsonObject]

    def run_cluster_command(self, *arguments: str) -> None:
        run_command(self.options.binary, "cluster", "--directory", str(self.options.directory), *arguments)

    def read_replicas(self) -> list[JsonObject]:
        replicas: list[JsonObject] = json.loads((self.options.directory / "cluster.json").read_text())["replicas"]
        return replicas

    def pin_replicas(self) -> None:
        """Restricts each running replica to its own --cores-per-replica cores, from the highest core down."""
        cores, count = sorted(os.sched_getaffinity(0), reverse=True), self.options.cores_per_replica
        for index, replica in enumerate(self.read_replicas()):
            own_cores = {cores[(index * count + offset) % len(cores)] for offset in range(count)}
            for thread in Path(f"/proc/{replica.get('pid')}/task").glob("*"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), own_cores)

    def build_bench_command(self, subcommand: str) -> list[str]:
        manifest_path = self.options.directory / "cluster.json"
        return [self.options.binary, "bench", subcommand, f"--cluster={manifest_path}", f"--keys={self.options.keys}"]


def fetch_status(replica: JsonObject) -> JsonObject:
    with urllib.request.urlopen(f"http://{replica['http_address']}/status", timeout=TIMEOUT_S) as response:
        status: JsonObject = json.load(response)
        return status


def sum_counter(replicas: list[JsonObject], name: str) -> int:
    return sum(fetch_status(replica)["counters"][name] for replica in replicas)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"the cluster did not reach the expected state within {TIMEOUT_S} s")
        time.sleep(POLL_INTERVAL_S)


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, bench_arguments: list[str]) -> Iterator[Cluster]:
    options.directory.mkdir()
    schema_path, directory = options.directory / "schema.toml", options.directory / "cluster"
    schema_path.write_text(run_command(options.binary, "bench", "schema"))
    regions = REGION_NAMES[: options.regions]
    links = [
        f"--link={region}:{other}={round_trip_ms}"
        for index, (region, round_trips_ms) in enumerate(zip(regions, PEAK_ROUND_TRIPS_MS, strict=False))
        for other, round_trip_ms in zip(regions[index + 1 :], round_trips_ms, strict=False)
    ]
    network = [*links, "--loss-percent=0.1"] if links else ["--no-proxy"]
    settings = [f"--set={setting}" for setting in ["limits.shutdown_timeout_ms=1", *options.set]]
    cluster = Cluster(argparse.Namespace(**{**vars(options), "directory": directory}), bench_arguments, [])
    try:
        topology = [f"--regions={','.join(regions)}", f"--replicas-per-region={options.replicas_per_region}"]
        ports = [f"--base-port={options.base_port}"] if options.base_port else []
        cluster.run_cluster_command("start", f"--schema={schema_path}", *topology, *ports, *network, *settings)
        cluster.replicas.extend(cluster.read_replicas())
        run_command(*cluster.build_bench_command("preload"))
        cluster.pin_replicas()
        yield cluster
    finally:
        cluster.run_cluster_command("stop")
        for replica in cluster.replicas:
            shutil.rmtree(replica["data_directory"])


def age_cluster(cluster: Cluster, peak_s: float) -> None:
    """Adds the tallies and rounds of `peak_s` seconds at peak load."""
    duration_s = peak_s * PEAK_TALLY_AND_SLOT_RATE / AGEING_RATE
    run_ageing_load(cluster, AGEING_RATE, duration_s, "--mix=counter=0,max=0,leaderboard=0", "--seed=2")


def add_earlier_wins(cluster: Cluster, win_count: int) -> None:
    """Gives the average player `win_count` wins."""
    duration_s = cluster.options.keys // 3 * win_count / cluster.options.rate
    mix = "--mix=counter=0,max=0,leaderboard=0,slots=0"
    run_ageing_load(cluster, cluster.options.rate, duration_s, mix, "--distribution=uniform", "--seed=3", "--retry")


def run_ageing_load(cluster: Cluster, rate: int, duration_s: float, *arguments: str) -> None:
    load = [f"--rate={rate}", f"--duration-s={duration_s:.0f}", "--warmup-s=0", "--query-rate=1000"]
    run_command(*cluster.build_bench_command("run"), *load, f"--convergence-timeout-s={TIMEOUT_S}", *arguments)


@contextlib.contextmanager
def run_load(cluster: Cluster, duration_s: float) -> Iterator[None]:
    """Enters when the load has started. On exit, waits for the benchmark, which verifies answers and digests."""
    options, preloaded_count = cluster.options, sum_counter(cluster.replicas, "acknowledged_updates")
    load = [f"--rate={options.rate}", f"--duration-s={duration_s:.0f}", "--warmup-s=0", "--feed-consumers=0"]
    command = [*cluster.build_bench_command("run"), *load, *cluster.bench_arguments]
    with (options.directory / "bench.txt").open("a") as report, subprocess.Popen(command, stdout=report) as process:
        wait_until(lambda: sum_counter(cluster.replicas, "acknowledged_updates") > preloaded_count + 1000)
        yield
    if process.returncode != 0:
        sys.exit(f"the benchmark failed: see {report.name}")


def print_result(cluster: Cluster, description: str) -> None:
    names = ["state_deltas", "state_delta_bytes", "fetched_batches", "refused_updates", "cold_flushed_bytes"]
    totals = ", ".join(f"{name} {sum_counter(cluster.replicas, name)}" for name in names)
    print(f"{description}; totals since the start: {totals}", flush=True)


def sum_cpu_time(replicas: list[JsonObject]) -> float:
    """Returns the user and system time of all processes, in seconds."""
    rows = [Path(f"/proc/{replica['pid']}/stat").read_text().rpartition(")")[2].split() for replica in replicas]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def measure_convergence(replicas: list[JsonObject]) -> float:
    """Returns the time until the last replica last changed or repaired, and prints their CPU time until then."""
    start_cpu_s = change_cpu_s = sum_cpu_time(replicas)
    start_time = change_time = time.monotonic()
    progress: list[tuple[int, int]] = []

    def is_quiet() -> bool:
        nonlocal change_time, change_cpu_s, progress
        statuses = [fetch_status(replica) for replica in replicas]
        current = [(status["counters"]["applied_updates"], status["counters"]["state_deltas"]) for status in statuses]
        if current != progress or any(status["is_repairing"] for status in statuses):
            change_time, change_cpu_s, progress = time.monotonic(), sum_cpu_time(replicas), current
        return time.monotonic() > change_time + QUIET_PERIOD_S

    wait_until(is_quiet)
    print(f"{(change_cpu_s - start_cpu_s) / len(replicas):.2f} s of CPU for each replica")
    return change_time - start_time


def measure_heal(cluster: Cluster, fault_s: float) -> None:
    regions = REGION_NAMES[: cluster.options.regions]
    sides = regions if cluster.options.cut_all else [",".join(regions[:-1]), regions[-1]]
    with run_load(cluster, 1 + fault_s + cluster.options.recovery_s):
        time.sleep(1)
        cluster.run_cluster_command("partition", *sides)
        time.sleep(fault_s)
        load_count, heal_time = sum_counter(cluster.replicas, "cold_loads"), time.time()
        cluster.run_cluster_command("heal")
        convergence_s = measure_recovery(cluster, cluster.replicas)
        load_count = sum_counter(cluster.replicas, "cold_loads") - load_count
    print_phases(cluster.options.directory / "logs", heal_time)
    print_result(cluster, f"cut for {fault_s} s: converged after {convergence_s:.2f} s, with {load_count} cold loads")


def are_current(cluster: Cluster, replicas: list[JsonObject]) -> bool:
    statuses = {replica["name"]: fetch_status(replica) for replica in cluster.replicas}

    def is_current(status: JsonObject) -> bool:
        lags_ms = [member["lag_ms"] for member in status["members"] if statuses[member["name"]]["is_origin"]]
        return bool(status["is_ready"]) and not status["is_repairing"] and max(lags_ms, default=0) < CURRENT_LAG_MS

    return all(is_current(statuses[replica["name"]]) for replica in replicas)


def measure_catch_up(cluster: Cluster, replicas: list[JsonObject]) -> float:
    """Returns the time until every replica has become current and stayed so, while the load continues."""
    start_time = lag_time = time.monotonic()

    def is_stable() -> bool:
        nonlocal lag_time
        if not are_current(cluster, replicas):
            lag_time = time.monotonic()
        return time.monotonic() > lag_time + QUIET_PERIOD_S

    wait_until(is_stable)
    return lag_time - start_time


def measure_recovery(cluster: Cluster, replicas: list[JsonObject]) -> float:
    return measure_catch_up(cluster, replicas) if cluster.options.recovery_s > 0 else measure_convergence(replicas)


def is_serving(replica: JsonObject) -> bool:
    try:
        return bool(fetch_status(replica)["is_serving"])
    except OSError:
        return False


def measure_restart(cluster: Cluster, fault_s: float, replicas: list[JsonObject], *, is_wiped: bool) -> None:
    names = [replica["name"] for replica in replicas]

    def are_serving() -> bool:
        cluster.pin_replicas()
        return all(is_serving(replica) for replica in replicas)

    with run_load(cluster, cluster.options.lead_s + fault_s + cluster.options.recovery_s):
        time.sleep(cluster.options.lead_s)
        cluster.run_cluster_command("kill", *names)
        for replica in replicas if is_wiped else []:
            shutil.rmtree(replica["data_directory"])
        time.sleep(fault_s)
        start_time = time.monotonic()
        # The command returns only when the replicas accept updates, which can be later than serving queries.
        with ThreadPoolExecutor() as executor:
            restart = executor.submit(cluster.run_cluster_command, "restart", *names)
            wait_until(are_serving)
            serving_s = time.monotonic() - start_time
            current_s = serving_s + measure_catch_up(cluster, replicas)
            restart.result()
    print_result(cluster, f"serving after {serving_s:.2f} s, current after {current_s:.2f} s")


def list_last_group(cluster: Cluster) -> list[JsonObject]:
    last = cluster.replicas[-1]
    return [other for other in cluster.replicas if all(other[key] == last[key] for key in ["region", "failure_group"])]


def measure_empty_replica(cluster: Cluster, fault_s: float) -> None:
    measure_restart(cluster, fault_s, cluster.replicas[-1:], is_wiped=True)


def measure_group_restart(cluster: Cluster, fault_s: float) -> None:
    measure_restart(cluster, fault_s, list_last_group(cluster), is_wiped=False)


def measure_pause(cluster: Cluster, fault_s: float) -> None:
    group = list_last_group(cluster)
    names = [replica["name"] for replica in group]
    with run_load(cluster, 1 + fault_s + cluster.options.recovery_s):
        time.sleep(1)
        cluster.run_cluster_command("pause", *names)
        time.sleep(fault_s)
        cluster.run_cluster_command("resume", *names)
        current_s = measure_recovery(cluster, group)
    print_result(cluster, f"paused for {fault_s} s: current after {current_s:.2f} s")


def main() -> None:
    scenarios = {
        "heal": measure_heal,
        "empty": measure_empty_replica,
        "restart": measure_group_restart,
        "pause": measure_pause,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--directory", type=Path, required=True, help="is created, and keeps the logs")
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--regions", type=int, default=1, choices=range(1, len(REGION_NAMES) + 1))
    parser.add_argument("--replicas-per-region", type=int, default=3)
    parser.add_argument("--cores-per-replica", type=int, default=2)
    parser.add_argument("--base-port", type=int, help="the default is free ports")
    parser.add_argument("--keys", type=int, default=3_000_000)
    parser.add_argument("--rate", type=int, default=200_000)
    parser.add_argument("--fault-s", type=float, nargs="+", default=[7], help="one measurement for each duration")
    parser.add_argument(
        "--recovery-s", type=float, help="how long the load outlasts the fault; default: 0 for heal, else 20"
    )
    parser.add_argument("--lead-s", type=float, default=0, help="how long the load precedes a kill")
    parser.add_argument("--age-s", type=float, help="first adds the tallies and rounds of this long at peak load")
    parser.add_argument("--earlier-wins", type=int, help="first gives the average player this many wins")
    parser.add_argument("--cut-all", action="store_true")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    options, bench_arguments = parser.parse_known_args()
    if options.recovery_s is None:
        options.recovery_s = 0 if options.scenario == "heal" else 20
    with start_cluster(options, bench_arguments) as cluster:
        if options.age_s:
            age_cluster(cluster, options.age_s)
        if options.earlier_wins:
            add_earlier_wins(cluster, options.earlier_wins)
        for fault_s in options.fault_s:
            scenarios[options.scenario](cluster, fault_s)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures what the broadcast trees of a large region cost each replica, and what members without CPU cost the others.

Each run prints the median and the maximum over the replicas. With --starved, a second and a third run pause those replicas for
43% of the time, as an overcommitted host does. They have no clients. It needs what measure_network.py needs.
"""

import argparse
import functools
import json
import random
import signal
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from emulated_cluster import ClusterOptions, EmulatedCluster, start_emulated_cluster
from emulated_load import LoadRunner, print_comparison, sleep_until
from emulated_network import CLEAR_LINK
from measure_network import WARMUP_S
from pinned_cluster import DEFAULT_BINARY, read_thread_cpu_ns

# That of 200 replicas, like the default of --batch-interval-us.
HUB_TICK_US = 16_500
KEY_COUNT = 100_000
MEAN_PAUSE_S = 0.015
MEAN_RUNNING_S = 0.020


def read_totals(cluster: EmulatedCluster, name: str) -> Counter[str]:
    pid = cluster.processes[name].pid
    sync_count, synced_bytes = cluster.read_disk_counters(name)
    statuses = (path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    lines = (line for status in statuses for line in status.splitlines() if line.startswith("voluntary_ctxt"))
    totals = {
        "CPU ms": read_thread_cpu_ns(pid).total() // 1_000_000,
        "wake-ups": sum(int(line.split()[1]) for line in lines),
        "syncs": sync_count,
        "synced kB": synced_bytes // 1000,
    }
    return Counter(totals)


def count_received_bytes(cluster: EmulatedCluster, name: str) -> Counter[str]:
    counters = json.loads(cluster.fetch_page(name, "/status") or "")["counters"]
    return Counter(bytes=counters["peer_bytes_received"], updates=counters["applied_updates"])


def format_range(values: list[float]) -> str:
    return f"{statistics.median(values):.4g}/{max(values):.4g}"


def print_rates(cluster: EmulatedCluster, end_time: float) -> None:
    start_time, initial_totals = time.time(), {name: read_totals(cluster, name) for name in cluster.replicas}
    sleep_until(end_time)
    totals = [read_totals(cluster, name) - initial for name, initial in initial_totals.items()]
    duration_s = time.time() - start_time
    labels = next(iter(initial_totals.values()))
    columns = (f"{label} {format_range([row[label] / duration_s for row in totals])}" for label in labels)
    print(f"RESULT a second: {', '.join(columns)}")


def starve_replicas(cluster: EmulatedCluster, names: list[str], end_time: float) -> None:
    def starve_replica(name: str) -> None:
        generator = random.Random(name)
        while time.time() < end_time:
            cluster.pause_replica(name, generator.expovariate(1 / MEAN_PAUSE_S))
            time.sleep(generator.expovariate(1 / MEAN_RUNNING_S))

    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(starve_replica, names))


def measure_cluster(cluster: EmulatedCluster, arguments: argparse.Namespace) -> None:
    runner = LoadRunner(cluster, KEY_COUNT, None)
    cluster.network.set_links(CLEAR_LINK)
    runner.run_load("warm-up", arguments.rate, WARMUP_S)
    initial_counts = {name: count_received_bytes(cluster, name) for name in cluster.replicas}
    baseline = runner.run_load("steady", arguments.rate, arguments.duration_s, functools.partial(print_rates, cluster))
    counts = [count_received_bytes(cluster, name) - initial for name, initial in initial_counts.items()]
    print(f"RESULT received bytes for an update: {format_range([row['bytes'] / row['updates'] for row in counts])}")
    for label in ["starved", "still starved"] if arguments.starved else []:
        inject_fault = functools.partial(starve_replicas, cluster, arguments.starved)
        print_comparison(label, runner.run_load(label, arguments.rate, arguments.duration_s, inject_fault), baseline)
        print("    not routable:", [name for name in cluster.replicas if cluster.fetch_page(name, "/ready") is None])
    runner.check_history()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--latchdb", default=DEFAULT_BINARY, help="the binary (default: the release build)")
    parser.add_argument("--directory", default="/dev/shm", help="where to create the data directories, on tmpfs")
    parser.add_argument("--regions", default="eu,us", help="a list from eu,us,ap,sa")
    parser.add_argument("--replicas-per-region", type=int, default=15)
    parser.add_argument("--rate", type=int, default=60_000, help="updates a second")
    parser.add_argument("--batch-interval-us", type=int, default=4000)
    parser.add_argument("--duration-s", type=int, default=10, help="the measured time of each run")
    parser.add_argument("--starved", nargs="*", default=[], help="names of replicas, such as eu-13")
    arguments = parser.parse_args()
    # Unwinding removes the data directories.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    options = ClusterOptions(
        binary=arguments.latchdb,
        parent_directory=arguments.directory,
        regions=arguments.regions.split(","),
        replicas_per_region=arguments.replicas_per_region,
        unused_replicas=arguments.starved,
        settings=f"[settings.replication]\nbatch_interval_us = {arguments.batch_interval_us}\nwide_area_tick_us = {HUB_TICK_US}",
        uses_tls=True,
    )
    with start_emulated_cluster(options) as cluster:
        measure_cluster(cluster, arguments)


if __name__ == "__main__":
    main()

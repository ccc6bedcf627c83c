#!/usr/bin/env python3
"""Compares the capacity of several shards with that of one, on one machine with pinned replicas.

The capacity is the highest open-loop rate of `latchdb bench run` at which every update is acknowledged, every answer
arrives, and the p99 of acknowledgements and of threshold answers is within --max-p99-ms. A bisection finds it, with a new
cluster for each trial. Each shard has three replicas and --keys-per-shard keys. The generator always has the same cores.
"""

import argparse
import json
import math
import resource
import shlex
import statistics
import sys
import tempfile
from pathlib import Path

from pinned_cluster import (
    DEFAULT_BINARY,
    REPLICA_COUNT,
    CoreAssignment,
    assign_cores,
    read_thread_cpu_ns,
    run_command,
    start_cluster,
)

MIN_RATE = 1_000
# The factor between two rates, until one has passed and one has failed.
SEARCH_STEP = 1.4


def read_child_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def run_trial(options: argparse.Namespace, shard_count: int, rate: int) -> bool:
    """Returns whether the cluster sustains `rate`. A wrong answer ends the script."""
    all_cores = assign_cores(options.cores_per_replica, REPLICA_COUNT * options.shards)
    cores = CoreAssignment(all_cores.replicas[: REPLICA_COUNT * shard_count], all_cores.generator)
    start_arguments = [f"--shards={shard_count}", *shlex.split(options.start_arguments)]
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        start_cluster(options.latchdb, Path(directory), cores, start_arguments) as manifest_path,
    ):
        pids = [replica["pid"] for replica in json.loads(manifest_path.read_text())["replicas"]]
        bench = ["taskset", "-c", cores.generator, options.latchdb, "bench", "--json"]
        dataset = [f"--cluster={manifest_path}", f"--keys={options.keys_per_shard * shard_count}"]
        run_command(*bench, "preload", *dataset, f"--rate={2_000_000 * shard_count}")
        load = [f"--rate={rate}", f"--duration-s={options.duration_s}", *shlex.split(options.run_arguments)]
        start_times_ns, generator_start_s = [read_thread_cpu_ns(pid).total() for pid in pids], read_child_cpu_s()
        report = json.loads(run_command(*bench, "run", *dataset, *load))
        generator_s = read_child_cpu_s() - generator_start_s
        times_ns = [read_thread_cpu_ns(pid).total() - start for pid, start in zip(pids, start_times_ns, strict=True)]

    latencies, load_s = report["latencies"], report["workload"]["warmup_s"] + options.duration_s
    p99_ms = {name: math.inf if row["p99_ms"] is None else row["p99_ms"] for name, row in latencies.items()}
    miss_count = sum(row["miss_count"] for row in latencies.values())
    has_passed: bool = miss_count == 0 and max(p99_ms["acknowledgement"], p99_ms["threshold"]) <= options.max_p99_ms
    print(
        f"{shard_count:>6} {rate:>10} {miss_count:>10} {p99_ms['acknowledgement']:>8.1f} {p99_ms['threshold']:>14.1f}",
        f"{p99_ms['generator_delay']:>10.1f} {generator_s / load_s:>16.1f}",
        f"{min(times_ns) / 1e9 / load_s:>9.2f}-{max(times_ns) / 1e9 / load_s:.2f}",
        " passed" if has_passed else " failed",
        flush=True,
    )
    return has_passed


def find_capacity(options: argparse.Namespace, shard_count: int, first_rate: int) -> int:
    passed_rate, failed_rate, rate = 0, math.inf, first_rate
    while failed_rate > passed_rate * (1 + options.resolution_percent / 100):
        if rate < MIN_RATE:
            sys.exit(f"{shard_count} shards sustain no rate of at least {MIN_RATE}")
        if run_trial(options, shard_count, rate):
            passed_rate = rate
        else:
            failed_rate = rate
        if passed_rate == 0:
            rate = int(rate / SEARCH_STEP)
        else:
            rate = int(min(math.sqrt(passed_rate * failed_rate), passed_rate * SEARCH_STEP))
    return passed_rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", required=True, help="where the replicas keep their data")
    parser.add_argument("--latchdb", default=DEFAULT_BINARY, help="the executable")
    parser.add_argument("--shards", type=int, default=4, help="the shard count to compare with 1")
    parser.add_argument("--cores-per-replica", type=int, default=2, help="0 lets all processes share all cores")
    parser.add_argument("--keys-per-shard", type=int, default=5_000_000, help="the preloaded keys")
    parser.add_argument("--first-rate", type=int, default=3_000_000, help="updates/s for each shard in the first trial")
    parser.add_argument("--duration-s", type=int, default=15, help="the measured time of a trial")
    parser.add_argument("--max-p99-ms", type=float, default=250, help="a higher p99 fails a trial")
    parser.add_argument("--resolution-percent", type=float, default=5, help="where the bisection ends")
    parser.add_argument("--repeats", type=int, default=3, help="searches for each shard count, in alternation")
    parser.add_argument("--start-arguments", default="", help="more arguments of `cluster start`")
    parser.add_argument("--run-arguments", default="--send-interval-us=5000", help="more arguments of `bench run`")
    options = parser.parse_args()

    print("shards  updates/s     misses  ack p99  threshold p99  delay p99  generator cores  replica cores")
    capacities: dict[int, list[int]] = {1: [], options.shards: []}
    for _ in range(options.repeats):
        for shard_count, rates in capacities.items():
            rates.append(find_capacity(options, shard_count, rates[-1] if rates else options.first_rate * shard_count))
    for shard_count, rates in capacities.items():
        print(f"capacity of {shard_count}: {rates} updates/s")
    print(
        f"ratio of the medians: {statistics.median(capacities[options.shards]) / statistics.median(capacities[1]):.2f}"
    )


if __name__ == "__main__":
    main()

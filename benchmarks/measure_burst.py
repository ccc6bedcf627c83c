#!/usr/bin/env python3
"""Measures a burst of statistics in two regions with learners. A replica has two cores in the first, and one in the second.

It needs 32 cores. Each list has one value for each second, and bars enclose the burst. Latencies are p99 in ms.
"""

import argparse
import json
import signal
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from pinned_cluster import DEFAULT_BINARY, CoreAssignment, assign_cores, run_command, start_cluster

REGION_SIZE = 7
WARMUP_S = 3
BURST_START_S = 2
RECOVERY_S = 6


def assign_region_cores() -> CoreAssignment:
    assignment = assign_cores(1, 3 * REGION_SIZE)
    cores = assignment.replicas
    pairs = [",".join(cores[2 * index : 2 * index + 2]) for index in range(REGION_SIZE)]
    return CoreAssignment(pairs + cores[2 * REGION_SIZE :], assignment.generator)


def run_burst(arguments: argparse.Namespace, cluster_file: Path, cores: CoreAssignment) -> dict[str, Any]:
    bench = ["taskset", "-c", cores.generator, arguments.generator or arguments.binary, "bench"]
    options = ["--cluster", str(cluster_file), "--keys", str(arguments.keys)]
    run_command(*bench, "preload", *options)
    options += [f"--rate={arguments.rate}", f"--burst-rate={arguments.burst_rate}", f"--warmup-s={WARMUP_S}"]
    options += [f"--burst-start-s={BURST_START_S}", f"--burst-duration-s={arguments.burst_s}", "--answer-timeout-s=5"]
    options += [f"--duration-s={BURST_START_S + arguments.burst_s + RECOVERY_S}", "--send-interval-us=5000"]
    return dict(json.loads(run_command(*bench, "run", *options, "--probe-rate=20", "--json")))


def print_report(report: dict[str, Any], burst_s: int) -> None:
    def print_seconds(label: str, values: Iterable[float | None]) -> None:
        texts = ["miss" if value is None else f"{value:.0f}" for value in values]
        print(f"{label}:", *texts[:BURST_START_S], "|", *texts[BURST_START_S:][:burst_s], "|", *texts[-RECOVERY_S:])

    rows = report["timeline"][WARMUP_S : WARMUP_S + BURST_START_S + burst_s + RECOVERY_S]
    print_seconds("100,000 updates", (row["acknowledged_per_s"] / 1e5 for row in rows))
    for metric in ["threshold_excess", "sealed"]:
        print_seconds(metric, (row["latencies"].get(metric, {}).get("p99_ms") for row in rows))
    print("whole run:", {name: report["latencies"][name]["p99_ms"] for name in ["threshold_excess", "sealed", "query"]})
    failure_counts = {name: kind["refused_count"] + kind["unknown_count"] for name, kind in report["kinds"].items()}
    print("not acknowledged:", failure_counts)
    print("identical after:", report["convergence"]["last_change_ms"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--generator", help="the binary for the load (default: --binary)")
    parser.add_argument("--directory", default="/dev/shm", help="where to create the data directories")
    parser.add_argument("--keys", type=int, default=10_000_000)
    parser.add_argument("--rate", type=int, default=1_500_000)
    parser.add_argument("--burst-rate", type=int, default=6_000_000)
    parser.add_argument("--burst-s", type=int, default=20)
    parser.add_argument("--base-port", type=int, default=7300)
    arguments = parser.parse_args()
    # Unwinding stops the replicas.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    options = ["--regions=eu,us", f"--replicas-per-region={REGION_SIZE}", f"--base-port={arguments.base_port}"]
    cores = assign_region_cores()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        start_cluster(arguments.binary, Path(directory), cores, options) as cluster_file,
    ):
        print_report(run_burst(arguments, cluster_file, cores), arguments.burst_s)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures a burst of statistics in two regions with learners, of which the second has less CPU time.

The cores are divided between the first region, the second region and the generator. The burst starts in second 6 of the timeline.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from pinned_cluster import DEFAULT_BINARY, CoreAssignment, run_command, start_cluster

REGION_SIZE = 7
WARMUP_S = 3
BURST_START_S = 3
RECOVERY_S = 8


def assign_region_cores(core_counts: list[int]) -> CoreAssignment:
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    first_end, second_end = core_counts[0], sum(core_counts)
    if len(cores) <= second_end:
        sys.exit(f"{len(cores)} cores are available: expected more than {second_end}")
    first, second, generator = map(",".join, [cores[:first_end], cores[first_end:second_end], cores[second_end:]])
    return CoreAssignment([first] * REGION_SIZE + [second] * REGION_SIZE, generator)


def measure_burst(arguments: argparse.Namespace, cluster_file: Path, cores: CoreAssignment) -> None:
    bench = ["taskset", "-c", cores.generator, arguments.generator or arguments.binary, "bench"]
    options = ["--cluster", str(cluster_file), "--keys", str(arguments.keys)]
    run_command(*bench, "preload", *options)
    options += [f"--rate={arguments.rate}", f"--burst-rate={arguments.burst_rate}", f"--warmup-s={WARMUP_S}"]
    options += [f"--burst-start-s={BURST_START_S}", f"--burst-duration-s={arguments.burst_s}", "--answer-timeout-s=5"]
    options += [f"--duration-s={BURST_START_S + arguments.burst_s + RECOVERY_S}", "--send-interval-us=10000"]
    sys.exit(subprocess.run([*bench, "run", *options, "--timeline", "--probe-rate=20"], check=False).returncode)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--generator", help="the binary for the load (default: --binary)")
    parser.add_argument("--directory", default="/dev/shm", help="where to create the data directories")
    parser.add_argument("--region-cores", type=int, nargs=2, default=[4, 2], help="the cores of each region")
    parser.add_argument("--keys", type=int, default=1_500_000)
    parser.add_argument("--rate", type=int, default=400_000)
    parser.add_argument("--burst-rate", type=int, default=2_400_000)
    parser.add_argument("--burst-s", type=int, default=15)
    parser.add_argument("--base-port", type=int, default=7300)
    arguments = parser.parse_args()
    # Unwinding stops the replicas.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    options = ["--regions=eu,us", f"--replicas-per-region={REGION_SIZE}", f"--base-port={arguments.base_port}"]
    # Longer intervals leave most of the CPU time for joins.
    options += ["--set=settings.replication.batch_interval_us=8000", "--set=settings.replication.broadcast_tick_us=16500"]
    cores = assign_region_cores(arguments.region_cores)
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        start_cluster(arguments.binary, Path(directory), cores, options) as cluster_file,
    ):
        measure_burst(arguments, cluster_file, cores)


if __name__ == "__main__":
    main()

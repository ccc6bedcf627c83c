#!/usr/bin/env python3
"""Measures the prizes at a learner that gets only a share of the CPU time that its peers use.

The cluster is one region of nine. Signals stop the learner whenever it has used more than its share.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from pinned_cluster import DEFAULT_BINARY, assign_cores, read_thread_cpu_ns, run_command, start_cluster

REPLICA_COUNT = 9
POLL_INTERVAL_S = 0.004
CALIBRATION_S = 10


def read_cpu_time_s(process_id: int) -> float:
    return read_thread_cpu_ns(process_id).total() / 1e9


def limit_cpu_time(process_id: int, share: float, duration_s: float) -> None:
    """Measures the cores that the process uses, and then limits it to `share` of them for `duration_s`."""
    initial_cpu_s = read_cpu_time_s(process_id)
    time.sleep(CALIBRATION_S)
    start_time, start_cpu_s = time.monotonic(), read_cpu_time_s(process_id)
    core_limit = share * (start_cpu_s - initial_cpu_s) / CALIBRATION_S
    try:
        while (elapsed_s := time.monotonic() - start_time) < duration_s:
            is_over_limit = read_cpu_time_s(process_id) - start_cpu_s > core_limit * elapsed_s
            os.kill(process_id, signal.SIGSTOP if is_over_limit else signal.SIGCONT)
            time.sleep(POLL_INTERVAL_S)
    finally:
        os.kill(process_id, signal.SIGCONT)


def measure_learner(arguments: argparse.Namespace, cluster_file: Path) -> None:
    binary = arguments.binary
    learner = json.loads(cluster_file.read_text())["replicas"][-1]
    options = ["--cluster", str(cluster_file), "--keys", str(15 * arguments.rate)]
    run_command(binary, "bench", "preload", *options)
    options += ["--rate", str(arguments.rate), "--duration-s", str(arguments.duration_s), "--answer-timeout-s", "5"]
    with subprocess.Popen([binary, "bench", "run", *options, "--json"], stdout=subprocess.PIPE) as generator:
        time.sleep(5)
        limit_cpu_time(learner["pid"], arguments.share, arguments.duration_s - CALIBRATION_S)
        report = json.loads(generator.communicate()[0])
    delta_counts = {replica["name"]: replica["state_delta_count"] for replica in report["replicas"]}
    print("prizes at the learner:", report["excess_by_replica"][learner["name"]])
    print("its state deltas:", delta_counts[learner["name"]], "updates:", report["counts"])
    if generator.returncode != 0:
        raise SystemExit("the generator has failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--share", type=float, default=0.5)
    parser.add_argument("--rate", type=int, default=500_000)
    parser.add_argument("--duration-s", type=int, default=200)
    parser.add_argument("--base-port", type=int, default=7300)
    arguments = parser.parse_args()
    options = ["--regions=eu", f"--replicas-per-region={REPLICA_COUNT}", f"--base-port={arguments.base_port}"]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(arguments.binary, Path(directory), assign_cores(0, REPLICA_COUNT), options) as cluster_file,
    ):
        measure_learner(arguments, cluster_file)
        log_lines = (cluster_file.parent / f"logs/eu-{REPLICA_COUNT}.log").read_text().splitlines()
        print(*(line for line in log_lines if "state delta" in line), sep="\n")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Shows where the time of the main job goes, in five regions of three replicas on one machine.

It preloads the keys, and then runs the workload at each of --rates. For each phase, it prints when half, 90% and all of the
replicas had applied the last update, and how their threads spent the time until 90% had.
"""

import argparse
import json
import math
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from measure_repair import REGION_NAMES, TIMEOUT_S, JsonObject
from pinned_cluster import DEFAULT_BINARY, read_thread_cpu_ns, read_thread_queue_ns, run_command
from region_probes import ROUND_TRIPS_MS

POLL_INTERVAL_S = 0.1
APPLIED_METRIC = "latchdb_applied_updates_total"
SYNC_METRIC = "latchdb_log_sync_duration_seconds_sum"
# Consumers acknowledge events after the load has ended, so a phase ends with this share of its updates.
FINISHED_SHARE = 0.9999
LATENCY_NAMES = ["acknowledgement", "threshold_excess", "sealed", "generator_delay"]


@dataclass(frozen=True)
class Snapshot:
    """The cumulative counters of one replica. `seconds` has the time of each activity."""

    time_s: float
    applied_count: float
    seconds: dict[str, float]


def take_snapshot(replica: JsonObject) -> Snapshot:
    with urllib.request.urlopen(f"http://{replica['http_address']}/metrics", timeout=TIMEOUT_S) as response:
        lines = response.read().decode().splitlines()
    metrics = dict(line.split() for line in lines if line.startswith((APPLIED_METRIC, SYNC_METRIC)))
    cpu_ns, queue_ns = read_thread_cpu_ns(replica["pid"]), read_thread_queue_ns(replica["pid"])
    network_ns = cpu_ns["peer"] + cpu_ns["client"]
    seconds = {
        "engine": cpu_ns["engine"] / 1e9,
        "engine_queued": queue_ns["engine"] / 1e9,
        "network": network_ns / 1e9,
        "other_cpu": (cpu_ns.total() - cpu_ns["engine"] - network_ns) / 1e9,
        "log_sync": float(metrics[SYNC_METRIC]),
    }
    return Snapshot(time.monotonic(), float(metrics[APPLIED_METRIC]), seconds)


def record_phase(command: list[str], replicas: list[JsonObject]) -> tuple[JsonObject, dict[str, list[Snapshot]]]:
    """Runs `command`, and returns its report and the snapshots of each replica."""
    with tempfile.TemporaryFile() as output, ThreadPoolExecutor(len(replicas)) as executor:
        rows = [list(executor.map(take_snapshot, replicas))]
        with subprocess.Popen(command, stdout=output) as process:
            while process.poll() is None:
                time.sleep(POLL_INTERVAL_S)
                rows.append(list(executor.map(take_snapshot, replicas)))
        if process.returncode != 0:
            sys.exit(f"{' '.join(command)} exited with {process.returncode}")
        output.seek(0)
        report: JsonObject = json.load(output)
    return report, {replica["name"]: [row[index] for row in rows] for index, replica in enumerate(replicas)}


def find_finish_time(snapshots: list[Snapshot]) -> float:
    first_count, last_count = snapshots[0].applied_count, snapshots[-1].applied_count
    finished_count = first_count + FINISHED_SHARE * (last_count - first_count)
    return next(snapshot.time_s for snapshot in snapshots if snapshot.applied_count >= finished_count)


def compute_shares(snapshots: list[Snapshot], start_s: float, end_s: float) -> dict[str, float]:
    """Returns each activity's time between `start_s` and `end_s`, in percent of that interval."""
    first, last = (min(snapshots, key=lambda snapshot: abs(snapshot.time_s - time_s)) for time_s in (start_s, end_s))
    elapsed_s = last.time_s - first.time_s
    return {name: 100 * (last.seconds[name] - first.seconds[name]) / elapsed_s for name in first.seconds}


def print_phase(name: str, history: dict[str, list[Snapshot]]) -> None:
    # The last poll before the first update.
    start_s = min(
        max(snapshot.time_s for snapshot in snapshots if snapshot.applied_count == snapshots[0].applied_count)
        for snapshots in history.values()
    )
    finishes = sorted((find_finish_time(snapshots), replica_name) for replica_name, snapshots in history.items())
    times_s = [finishes[math.ceil(share * len(finishes)) - 1][0] for share in (0.5, 0.9, 1)]
    shares = {replica_name: compute_shares(history[replica_name], start_s, times_s[1]) for replica_name in history}
    last_name = finishes[-1][1]
    print(f"{name}: 50/90/100% after {'/'.join(f'{time_s - start_s:.1f}' for time_s in times_s)} s; last {last_name}")
    columns = [
        f"{activity} {statistics.median(row[activity] for row in shares.values()):.0f}/{share:.0f}"
        for activity, share in shares[last_name].items()
    ]
    print(f" % of the time, median/last replica: {', '.join(columns)}")


def print_report(report: JsonObject) -> None:
    counts: Counter[str] = Counter(report["counts"])
    failed_count = sum(counts[f"{kind}_updates"] for kind in ("refused", "unknown", "unsent"))
    latencies = [(name, report["latencies"].get(name, {})) for name in LATENCY_NAMES]
    columns = [f"{name} {format_quantile(row, 'p50_ms')}/{format_quantile(row, 'p99_ms')}" for name, row in latencies]
    print(f" {report['acknowledged_per_s']:.0f}/s, {failed_count} failed; p50/p99 ms: {', '.join(columns)}", flush=True)


def format_quantile(summary: JsonObject, field: str) -> str:
    return "miss" if summary.get(field) is None else f"{summary[field]:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory, on a real disk")
    parser.add_argument("--keys", type=int, default=30_000_000)
    parser.add_argument("--preload-rate", type=int, default=5_000_000)
    parser.add_argument("--rates", type=int, nargs="+", default=[2_000_000])
    parser.add_argument("--duration-s", type=int, default=60)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        schema_path, manifest_path = Path(directory, "schema.toml"), Path(directory, "cluster/cluster.json")
        schema_path.write_text(run_command(options.binary, "bench", "schema"))
        cluster = [options.binary, "cluster", f"--directory={manifest_path.parent}"]
        arguments = [f"--schema={schema_path}", f"--regions={','.join(REGION_NAMES)}", "--loss-percent=0.1"]
        arguments += [f"--link={':'.join(pair)}={round_trip_ms}" for pair, round_trip_ms in ROUND_TRIPS_MS.items()]
        dataset = [f"--cluster={manifest_path}", f"--keys={options.keys}", "--json", "--convergence-timeout-s=180"]
        try:
            run_command(*cluster, "start", *arguments, "--set=limits.network_threads=2")
            replicas = json.loads(manifest_path.read_text())["replicas"]
            command = [options.binary, "bench", "preload", *dataset, f"--rate={options.preload_rate}"]
            print_phase("preload", record_phase(command, replicas)[1])
            for rate in options.rates:
                command = [options.binary, "bench", "run", *dataset, f"--rate={rate}", "--round-trip-ms=peak"]
                command += ["--warmup-s=0", f"--duration-s={options.duration_s}", "--send-interval-us=5000"]
                report, history = record_phase([*command, "--probe-rate=20"], replicas)
                print_phase(f"{rate}/s", history)
                print_report(report)
        finally:
            subprocess.run([*cluster, "stop"], capture_output=True, check=False)


if __name__ == "__main__":
    main()

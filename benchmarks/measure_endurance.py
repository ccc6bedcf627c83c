#!/usr/bin/env python3
"""Measures three pinned replicas under lasting load and under overload, and prints one line for each measurement.

  steady      the peak on a new store, and again once it has the tallies and rounds of --age-hours at peak
  recovery    a restart and then an empty disk at peak, on that aged store
  statistics  5 times the peak for 90 s, the excess being counters and maximums
  burst       7 times the peak for 60 s, with retries, and then the peak
  engine      the CPU time of the engine thread for each update, for three mixes

A second is normal if its threshold excess p99 is under 250 ms and its sealed p99 under 1 s.
The replicas are idle between two runs, for minutes at full size, while the generator replays the earlier ones.
The exit status is 1 if a run had a wrong answer or was not verified. The script needs the redis package.
"""

import argparse
import contextlib
import itertools
import json
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import redis
from pinned_cluster import (
    DEFAULT_BINARY,
    assign_cores,
    read_process_field,
    read_thread_cpu_ns,
    run_command,
    start_cluster,
)

PEAK_RATE = 2_000_000
PEAK_QUERY_RATE = 500_000
PEAK_KEY_COUNT = 30_000_000
PEAK_MIX = {"tally": 5, "slots": 1, "counter": 70, "max": 21.5, "leaderboard": 2.5}
URGENT_KINDS = ("tally", "slots")
AGING_RATE = 1_500_000
# The default settings that --scale multiplies.
SCALED_SETTINGS = {"replication.log_limit_bytes": 2**31, "checkpoint_log_bytes": 2**28}
NORMAL_P99_MS = {"threshold_excess": 250, "sealed": 1_000}
SAMPLE_INTERVAL_S = 0.25
RECOVERY_TIMEOUT_S = 600

JsonObject = dict[str, Any]


@dataclass(frozen=True)
class Sample:
    """The resource usage of one replica."""

    unix_time_s: float
    resident_bytes: int
    written_bytes: int
    engine_cpu_ns: int
    process_cpu_ns: int


@dataclass(frozen=True)
class Run:
    report: JsonObject
    # For each process ID, the samples of the measured time.
    samples: dict[int, list[Sample]]
    # The attempts that the replicas refused, by reason.
    refusals: Counter[str]

    def list_rows(self) -> list[JsonObject]:
        return [row for row in self.report["timeline"] if row["start_s"] >= self.report["workload"]["warmup_s"]]

    def compute_rates(self, get_total: Callable[[Sample], int]) -> list[float]:
        """Returns the growth of `get_total` per second, for each process."""
        pairs = [(samples[0], samples[-1]) for samples in self.samples.values() if len(samples) > 1]
        return [(get_total(last) - get_total(first)) / (last.unix_time_s - first.unix_time_s) for first, last in pairs]

    def format_p99(self, metric: str) -> str:
        p99_ms = self.report["latencies"][metric]["p99_ms"]
        return "miss" if p99_ms is None else f"{p99_ms:.1f} ms"

    def format_failures(self) -> str:
        kinds = self.report["kinds"]
        counts = {
            kind: row["refused_count"] + row["unknown_count"] + row["unsent_count"] for kind, row in kinds.items()
        }
        failed_count = sum(counts.values())
        total_count = failed_count + sum(row["acknowledged_count"] for row in kinds.values())
        return (
            f"not acknowledged {failed_count:,} ({failed_count / total_count:.2%}), "
            f"of them wins and results {sum(counts[kind] for kind in URGENT_KINDS):,}; "
            f"refused attempts {dict(self.refusals)}"
        )

    def format_cpu(self) -> str:
        engine_ns_per_s = statistics.mean(self.compute_rates(lambda sample: sample.engine_cpu_ns))
        process_ns_per_s = statistics.mean(self.compute_rates(lambda sample: sample.process_cpu_ns))
        rate = self.report["acknowledged_per_s"]
        return (
            f"engine {engine_ns_per_s / rate:.0f} ns an update at {rate:,.0f} updates/s, "
            f"process {process_ns_per_s / 1e9:.2f} cores"
        )

    def format_answers(self) -> str:
        rows = self.list_rows()
        return (
            f"threshold p99 {self.format_p99('threshold')}, sealed p99 {self.format_p99('sealed')}, "
            f"{sum(not is_normal(row) for row in rows)} of {len(rows)} intervals not normal"
        )


def read_file_write_bytes(pid: int) -> int:
    """Returns the bytes that the process has written, without those of its network threads.

    The kernel's `write_bytes` would count a whole folio, of up to 2 MiB, for each small write to the log.
    """
    tasks = Path(f"/proc/{pid}/task").iterdir()
    network_tasks = [task for task in tasks if (task / "comm").read_text().strip() in ("peer", "client")]
    network_bytes = sum(read_process_field(pid, f"task/{task.name}/io", "wchar") for task in network_tasks)
    return read_process_field(pid, "io", "wchar") - network_bytes


def is_normal(row: JsonObject) -> bool:
    summaries = ((row["latencies"][metric], limit_ms) for metric, limit_ms in NORMAL_P99_MS.items())
    return all(
        summary["sample_count"] == 0 or (summary["p99_ms"] is not None and summary["p99_ms"] < limit_ms)
        for summary, limit_ms in summaries
    )


@dataclass
class Cluster:
    options: argparse.Namespace
    server: str
    manifest_path: Path
    memory_limit_bytes: int
    label: str
    has_passed: bool = True

    def read_replicas(self) -> list[JsonObject]:
        return list(json.loads(self.manifest_path.read_text())["replicas"])

    def read_status(self, replica: JsonObject) -> JsonObject:
        """Returns an empty status if `replica` does not answer."""
        client: Any = redis.Redis.from_url(f"redis://{replica['resp_address']}", socket_timeout=5)
        with client, contextlib.suppress(redis.RedisError):
            request = json.dumps({"request": "get_status", "include_digest": False})
            return dict(json.loads(client.execute_command("ADMIN", request))["status"])
        return {}

    def read_refusals(self) -> list[Counter[str]]:
        return [Counter(self.read_status(replica).get("refusals")) for replica in self.read_replicas()]

    def take_samples(self) -> Iterator[tuple[int, Sample]]:
        for pid in filter(None, (replica.get("pid") for replica in self.read_replicas())):
            try:
                resident_bytes = 1024 * read_process_field(pid, "status", "VmRSS")
                written_bytes = read_file_write_bytes(pid)
                cpu_ns = read_thread_cpu_ns(pid)
                yield pid, Sample(time.time(), resident_bytes, written_bytes, cpu_ns["engine"], cpu_ns.total())
            except (OSError, StopIteration):
                continue  # The process or one of its threads has exited.

    def scale_count(self, count: float) -> int:
        return int(count * self.options.scale)

    def scale_duration(self, duration_s: int) -> int:
        return max(1, int(duration_s * self.options.time_scale))

    def build_command(self, subcommand: str) -> list[str]:
        return [
            *["taskset", "-c", self.options.cores.generator, self.options.generator, "bench", subcommand, "--json"],
            *[f"--cluster={self.manifest_path}", f"--keys={self.scale_count(PEAK_KEY_COUNT)}"],
            *[f"--names={self.options.names}", "--convergence-timeout-s=900"],
        ]

    def run_load(
        self, name: str, rate: int, duration_s: int, *arguments: str, query_rate: int = PEAK_QUERY_RATE
    ) -> Run:
        """Runs `latchdb bench run`. It applies --scale to `rate` and `query_rate`."""
        command = [*self.build_command("run"), f"--duration-s={duration_s}", *arguments]
        command += [f"--rate={self.scale_count(rate)}", f"--query-rate={self.scale_count(query_rate)}"]
        samples: list[tuple[int, Sample]] = []
        earlier_refusals = self.read_refusals()
        with ThreadPoolExecutor() as pool:
            future = pool.submit(subprocess.run, command, capture_output=True, text=True, check=False)
            while not future.done():
                samples += self.take_samples()
                time.sleep(SAMPLE_INTERVAL_S)
        process = future.result()
        if not process.stdout:
            sys.exit(f"{' '.join(command)} failed:\n{process.stderr}")
        report = json.loads(process.stdout)
        if self.options.output_directory:
            (self.options.output_directory / f"{self.label}-{name}.json").write_text(process.stdout)
        if process.returncode != 0:
            self.has_passed = False
            problems = {field: report[field] for field in ("wrong_answers", "convergence", "generator_errors")}
            self.print_result(name, f"FAILED: {problems}")

        start_time_s = report["start_time_us"] / 1e6 + report["workload"]["warmup_s"]
        measured_samples: dict[int, list[Sample]] = {}
        for pid, sample in samples:
            if 0 <= sample.unix_time_s - start_time_s <= duration_s:
                measured_samples.setdefault(pid, []).append(sample)
        refusals = (later - earlier for earlier, later in zip(earlier_refusals, self.read_refusals(), strict=True))
        return Run(report, measured_samples, sum(refusals, Counter()))

    def print_result(self, name: str, *parts: str) -> None:
        print(f"{self.label} {name}: {'; '.join(parts)}", flush=True)


def measure_peak(cluster: Cluster, name: str, duration_s: int) -> None:
    run = cluster.run_load(name, PEAK_RATE, duration_s, "--probe-rate=100")
    resident_bytes = max(sample.resident_bytes for samples in run.samples.values() for sample in samples)
    cluster.print_result(
        name,
        run.format_failures(),
        run.format_answers(),
        run.format_cpu(),
        f"disk writes {max(run.compute_rates(lambda sample: sample.written_bytes)) / 1e6:.1f} MB/s",
        f"resident {resident_bytes / cluster.memory_limit_bytes:.0%} of the limit",
    )


def age_store(cluster: Cluster) -> None:
    urgent_rate = PEAK_RATE * sum(PEAK_MIX[kind] for kind in URGENT_KINDS) / 100
    duration_s = max(1, round(cluster.options.age_hours * 3_600 * urgent_rate / AGING_RATE))
    # Without retries, a refusal would leave rounds incomplete.
    arguments = ["--mix=counter=0,max=0,leaderboard=0", "--warmup-s=0", "--retry", "--retry-timeout-s=3000"]
    # One consumer of each feed falls behind at this rate, and a key with a pending event keeps its entry.
    arguments.append("--feed-consumers=8")
    run = cluster.run_load("aging", AGING_RATE, duration_s, *arguments, query_rate=10_000)
    status = cluster.read_status(cluster.read_replicas()[0])
    sizes = f"store {status['memory_bytes'] >> 20:,} MiB, cold files {status['cold_file_bytes'] >> 20:,} MiB"
    backlog = f"{sum(feed['event_count'] for feed in status['feed_backlogs']):,} events pending"
    cluster.print_result("aging", f"{cluster.options.age_hours} hours", run.format_failures(), sizes, backlog)


def measure_recovery(cluster: Cluster, name: str, duration_s: int, *, is_disk_lost: bool) -> None:
    replica = cluster.read_replicas()[0]
    command = ["taskset", "-c", cluster.options.cores.replicas[0], cluster.server, "cluster"]
    command += ["--directory", str(cluster.manifest_path.parent)]

    def count_applied_updates() -> int:
        return int(cluster.read_status(replica)["counters"]["applied_updates"])

    with ThreadPoolExecutor() as pool:
        kill_count = count_applied_updates() + 8 * cluster.scale_count(PEAK_RATE)
        load = pool.submit(cluster.run_load, name, PEAK_RATE, duration_s)
        while count_applied_updates() < kill_count and not load.done():
            time.sleep(0.1)
        run_command(*command, "kill", replica["name"])
        if is_disk_lost:
            shutil.rmtree(replica["data_directory"])
        time.sleep(5)
        start_time_s = time.time()
        # The command fails if the replica is not ready within its own timeout, but the replica keeps running.
        pool.submit(subprocess.run, [*command, "restart", replica["name"]], capture_output=True, check=False)
        parts = []
        for field in ("is_serving", "is_ready"):
            while not cluster.read_status(replica).get(field):
                if time.time() > start_time_s + RECOVERY_TIMEOUT_S:
                    sys.exit(f"{field} of {replica['name']} is false after {RECOVERY_TIMEOUT_S} s")
                time.sleep(0.1)
            parts.append(f"{field} after {time.time() - start_time_s:.1f} s")
        ready_time_s = time.time()
    run = load.result()
    if ready_time_s > run.report["start_time_us"] / 1e6 + run.report["workload"]["warmup_s"] + duration_s:
        parts.append("the load ended before that")
    cluster.print_result(name, *parts, run.format_failures(), run.format_answers())


def measure_aged_store(cluster: Cluster) -> None:
    if "steady" in cluster.options.rows:
        measure_peak(cluster, "new", cluster.scale_duration(60))
    age_store(cluster)
    if "steady" in cluster.options.rows:
        measure_peak(cluster, "aged", cluster.options.steady_s or cluster.scale_duration(1_800))
    if "recovery" in cluster.options.rows:
        measure_recovery(cluster, "restart", 15 + cluster.scale_duration(45), is_disk_lost=False)
        measure_recovery(cluster, "empty", 15 + cluster.scale_duration(85), is_disk_lost=True)


def measure_statistics_overload(cluster: Cluster) -> None:
    factor, statistics_weight = 5, PEAK_MIX["counter"] + PEAK_MIX["max"]
    multiplier = 1 + 100 * (factor - 1) / statistics_weight
    mix = f"--mix=counter={PEAK_MIX['counter'] * multiplier},max={PEAK_MIX['max'] * multiplier}"
    run = cluster.run_load("statistics", factor * PEAK_RATE, cluster.scale_duration(90), mix)
    rates = sorted(row["acknowledged_per_s"] for row in run.list_rows())
    capacity = rates[len(rates) * 9 // 10]
    cluster.print_result(
        "statistics",
        f"updates/s lowest {rates[0]:,}, median {statistics.median(rates):,.0f}, p90 {capacity:,}",
        f"{sum(rate < 0.8 * capacity for rate in rates)} seconds under 80% of p90",
        run.format_failures(),
        run.format_answers(),
        f"generator delay p99 {run.format_p99('generator_delay')}",
    )


def find_backlog_end_s(runs: list[Run], tolerated_count: int) -> int:
    """Returns the end of the last second after which over `tolerated_count` scheduled updates were unfinished."""
    changes: Counter[int] = Counter()
    for row in itertools.chain.from_iterable(run.report["timeline"] for run in runs):
        scheduled = row["latencies"]["acknowledgement"]
        acknowledged_count = sum(kind["acknowledged_count"] for kind in row["kinds"].values())
        changes[row["start_s"]] += scheduled["sample_count"] - scheduled["miss_count"] - acknowledged_count
    backlogs = itertools.accumulate(changes[second] for second in range(max(changes) + 1))
    return max((second + 1 for second, backlog in enumerate(backlogs) if backlog > tolerated_count), default=0)


def measure_burst(cluster: Cluster) -> None:
    lead_s, burst_s = 5, cluster.scale_duration(60)
    # The peak outlasts the backlog if the replicas accept twice its rate.
    duration_s, start_time = lead_s + 7 * burst_s, int(time.time()) + 10
    common = ["--warmup-s=0", "--retry", "--retry-timeout-s=600"]
    with ThreadPoolExecutor() as pool:
        peak = pool.submit(
            cluster.run_load,
            "burst-peak",
            PEAK_RATE,
            duration_s,
            *common,
            "--probe-rate=100",
            f"--start-time={start_time}",
        )
        arguments = [*common, "--dataset=burst", "--feed-consumers=0", f"--start-time={start_time + lead_s}"]
        excess = cluster.run_load("burst-excess", 6 * PEAK_RATE, burst_s, *arguments, query_rate=0)
    run = peak.result()
    offset_s = round((excess.report["start_time_us"] - run.report["start_time_us"]) / 1e6)
    for row in excess.report["timeline"]:
        row["start_s"] += offset_s
    backlog_end_s = max(offset_s + burst_s, find_backlog_end_s([run, excess], cluster.scale_count(PEAK_RATE / 4)))
    rates: Counter[int] = Counter()
    for row in run.report["timeline"] + excess.report["timeline"]:
        rates[row["start_s"]] += row["acknowledged_per_s"]
    # Without a backlog, the offered rate bounds the acknowledged one.
    backlog_rates = [rates[second] for second in range(offset_s, backlog_end_s)]
    normal_s = max((row["start_s"] + 1 for row in run.list_rows() if not is_normal(row)), default=0)
    is_recovered = max(normal_s, backlog_end_s) < duration_s
    cluster.print_result(
        "burst",
        f"the backlog ended {backlog_end_s - offset_s - burst_s} s after the burst",
        f"updates/s until then lowest {min(backlog_rates):,}, median {statistics.median(backlog_rates):,.0f}",
        f"{sum(rate < cluster.scale_count(PEAK_RATE) for rate in backlog_rates)} seconds under the peak",
        f"normal {max(0, normal_s - backlog_end_s)} s after the backlog" if is_recovered else "not normal at the end",
        f"peak: {run.format_failures()}",
        f"excess: {excess.report['latencies']['acknowledgement']['miss_count']:,} not acknowledged",
    )


def measure_engine(cluster: Cluster) -> None:
    mixes = {"peak": "tally=5", "tallies": "counter=0,max=0,leaderboard=0,slots=0", "rounds": "slots=900"}
    for name, mix in mixes.items():
        run = cluster.run_load(f"engine-{name}", PEAK_RATE, cluster.scale_duration(60), f"--mix={mix}")
        latency = f"acknowledgement p99 {run.format_p99('acknowledgement')}"
        cluster.print_result(f"engine-{name}", run.format_cpu(), latency, run.format_failures())


# Rows with one function share a cluster.
ROWS = {
    "steady": measure_aged_store,
    "recovery": measure_aged_store,
    "statistics": measure_statistics_overload,
    "burst": measure_burst,
    "engine": measure_engine,
}


@contextlib.contextmanager
def start_preloaded_cluster(
    options: argparse.Namespace, server: str, memory_gib: float, label: str
) -> Iterator[Cluster]:
    settings = {"memory_limit_bytes": memory_gib * 2**30} | (SCALED_SETTINGS if options.scale != 1 else {})
    scaled_settings = {name: int(value * options.scale) for name, value in settings.items()}
    arguments = [f"--set=settings.{name}={value}" for name, value in scaled_settings.items()]
    arguments += [f"--set={setting}" for setting in options.set]
    arguments += [f"--base-port={options.base_port}"] if options.base_port else []
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        start_cluster(server, Path(directory), options.cores, arguments) as manifest_path,
    ):
        cluster = Cluster(options, server, manifest_path, scaled_settings["memory_limit_bytes"], label)
        run_command(*cluster.build_command("preload"), f"--rate={cluster.scale_count(5_000_000)}")
        yield cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="+", choices=ROWS)
    parser.add_argument("--server", action="append", help="an executable; several take turns")
    parser.add_argument("--generator", default=DEFAULT_BINARY, help="the executable that runs `bench`")
    parser.add_argument("--run-count", type=int, default=1)
    parser.add_argument("--memory-gib", type=float, action="append", help="a memory limit; repeatable; default 8")
    parser.add_argument("--names", choices=["numeric", "uuid"], default="numeric")
    parser.add_argument("--age-hours", type=float, default=4, help="each takes at least 288 s")
    parser.add_argument("--steady-s", type=int, help="the duration of the peak on the aged store; default 1800")
    parser.add_argument("--scale", type=float, default=1, help="multiplies rates, keys, and memory and log limits")
    parser.add_argument("--time-scale", type=float, default=1, help="multiplies the default durations, but not the age")
    parser.add_argument("--cores-per-replica", type=int, default=2, help="with 0, all processes share all cores")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    parser.add_argument("--base-port", type=int)
    parser.add_argument("--directory", help="the parent of the data directories, on a real disk")
    parser.add_argument("--output-directory", type=Path, help="receives the JSON report of each run")
    options = parser.parse_args()
    options.cores = assign_cores(options.cores_per_replica)
    if options.output_directory:
        options.output_directory.mkdir(parents=True, exist_ok=True)

    servers = list(enumerate(options.server or [DEFAULT_BINARY], start=1))
    for server_number, server in servers:
        print(f"server{server_number} is {server}", flush=True)
    functions = dict.fromkeys(ROWS[row] for row in options.rows)
    has_passed = True
    for measure_row, memory_gib, run_index, (server_number, server) in itertools.product(
        functions, options.memory_gib or [8], range(options.run_count), servers
    ):
        label = f"server{server_number}-{memory_gib:g}GiB-run{run_index + 1}"
        with start_preloaded_cluster(options, server, memory_gib, label) as cluster:
            measure_row(cluster)
            has_passed &= cluster.has_passed
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()

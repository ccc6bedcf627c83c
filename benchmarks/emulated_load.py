"""Runs the main job on an `EmulatedCluster`, injects faults into it, and prints its figures."""

import json
import math
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from emulated_cluster import EmulatedCluster
from emulated_network import compile_native
from pinned_cluster import read_thread_cpu_ns, run_command

START_DELAY_S = 3
WARMUP_S = 1
EVENT_METRICS = ("refusals", "state_deltas", "closed_streams", "dropped_peer", "fetched")
TIMELINE_ROWS = {"ack": "acknowledgement", "prize": "threshold_excess", "seal": "sealed"}
Report = dict[str, Any]
# It runs on another thread from the end of the warm-up, and gets the Unix time of the end of the load.
FaultInjector = Callable[[float], None]


@dataclass(frozen=True)
class RunResult:
    """`link_mbit_per_s` is the traffic from the first region to the last."""

    report: Report
    link_mbit_per_s: float


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def format_quantile(summary: Report | None, field: str) -> str:
    if not summary:
        return "-"
    return "miss" if summary.get(field) is None else f"{summary[field]:.0f}"


def print_report(label: str, report: Report) -> None:
    columns = []
    for title, name in (TIMELINE_ROWS | {"query": "query", "generator": "generator_delay"}).items():
        summary = report["latencies"].get(name)
        columns.append(f"{title} {format_quantile(summary, 'p50_ms')}/{format_quantile(summary, 'p99_ms')}")
        if summary and summary["miss_count"]:
            columns[-1] += f" ({summary['miss_count'] / summary['sample_count']:.1%} missed)"
    failures = {
        kind: count
        for kind, row in report["kinds"].items()
        if (count := row["refused_count"] + row["unknown_count"] + row["unsent_count"])
    }
    convergence_ms = (report.get("convergence") or {}).get("last_change_ms")
    print(f"{label}: {report['acknowledged_per_s']:.0f}/s; p50/p99 ms: {', '.join(columns)}")
    print(f"    converged after {convergence_ms} ms; wrong {report['wrong_answers']['count']}; failed {failures}")
    print("    k/s  ", *(f"{row['acknowledged_per_s'] / 1000:5.0f}" for row in report["timeline"]))
    for title, name in TIMELINE_ROWS.items():
        cells = (format_quantile(row["latencies"].get(name), "p99_ms") for row in report["timeline"])
        print(f"    {title:<5}", *(f"{cell:>5}" for cell in cells))


def format_worst_second(report: Report, name: str, first_second: int) -> str:
    """Returns the highest p99 of one second of `name`, from `first_second` after the warm-up."""
    summaries = [row["latencies"].get(name) for row in report["timeline"][WARMUP_S + first_second :]]
    worst = max(filter(None, summaries), key=lambda summary: summary.get("p99_ms") or math.inf, default=None)
    return format_quantile(worst, "p99_ms")


def print_comparison(label: str, result: RunResult, baseline: RunResult, settled_second: int | None = None) -> None:
    """With `settled_second`, it compares the worst seconds from that one on, and otherwise the whole runs."""
    columns = []
    for title, name in TIMELINE_ROWS.items():
        cells = [format_quantile(run.report["latencies"].get(name), "p99_ms") for run in (result, baseline)]
        if settled_second is not None:
            cells = [format_worst_second(run.report, name, settled_second) for run in (result, baseline)]
        columns.append(f"{title} {cells[0]} against {cells[1]}")
    period = "" if settled_second is None else f" of the worst second from second {settled_second}"
    print(f"RESULT {label}, p99 ms{period}: {'; '.join(columns)}", flush=True)


class LoadRunner:
    def __init__(self, cluster: EmulatedCluster, key_count: int, report_directory: Path | None) -> None:
        """Preloads `key_count` keys. `report_directory` receives the reports, and the logs of a failed check."""
        self.cluster, self._key_count, self._report_directory = cluster, key_count, report_directory
        self._histories: list[Path] = []
        self._failed_labels: list[str] = []
        run_command(*self._create_bench_command("preload", "--rate=600000"))

    def _create_bench_command(self, *arguments: str) -> list[str]:
        self._histories.append(self.cluster.directory / f"history-{len(self._histories)}.jsonl")
        return [
            *[*self.cluster.client_prefix, self.cluster.options.binary, "bench", *arguments, "--json"],
            *[f"--cluster={self.cluster.manifest_path}", f"--keys={self._key_count}"],
            *[f"--history={self._histories[-1]}", "--history-sample=200"],
        ]

    def _count_events(self) -> Counter[str]:
        counts: Counter[str] = Counter()
        for name in self.cluster.replicas:
            for metric, value in self.cluster.read_metrics(name).items():
                if (short_name := metric.removeprefix("latchdb_")).startswith(EVENT_METRICS):
                    counts[short_name] += int(value)
        return counts

    def _read_usage(self) -> Counter[str]:
        """Returns the CPU time of all replicas by thread name, and the counters of the first link."""
        network = self.cluster.network
        usage = Counter(network.read_link_counters(network.regions[0], network.regions[-1])._asdict())
        for process in self.cluster.processes.values():
            if process.poll() is None:
                usage.update({f"thread {name}": ns for name, ns in read_thread_cpu_ns(process.pid).items()})
        return usage

    def run_load(
        self,
        label: str,
        rate: int,
        duration_s: int,
        inject_fault: FaultInjector = sleep_until,
        arguments: Sequence[str] = (),
    ) -> RunResult:
        events_before = self._count_events()
        start_time = int(time.time()) + START_DELAY_S
        end_time = start_time + WARMUP_S + duration_s
        command = self._create_bench_command(
            *["run", f"--rate={rate}", f"--duration-s={duration_s}", f"--warmup-s={WARMUP_S}", "--timeline"],
            *[f"--seed={time.time_ns() % 1_000_000}", f"--start-time={start_time}", "--send-interval-us=5000"],
            *[f"--round-trip-ms={self.cluster.network.format_round_trips()}", "--convergence-timeout-s=40", *arguments],
        )
        executor = ThreadPoolExecutor()
        command = ["setpriv", "--pdeathsig=KILL", *command]
        generator = executor.submit(subprocess.run, command, capture_output=True, text=True)
        sleep_until(start_time + WARMUP_S)
        usage_before = self._read_usage()
        fault = executor.submit(inject_fault, end_time)
        sleep_until(end_time)
        usage = self._read_usage() - usage_before
        fault.result()
        process = generator.result()
        executor.shutdown()
        if not process.stdout:
            sys.exit(f"{label}: the generator exited with status {process.returncode}: {process.stderr[-600:]}")
        report = json.loads(process.stdout)
        if self._report_directory:
            (self._report_directory / f"{start_time}-{label.replace(' ', '-')}.json").write_text(process.stdout)
        print_report(label, report)
        cores = {name[7:]: ns / duration_s / 1e9 for name, ns in usage.most_common() if name.startswith("thread ")}
        threads = ", ".join(f"{name} {share:.2f}" for name, share in cores.items() if share >= 0.01)
        link_mbit_per_s = usage["sent_bytes"] * 8e-6 / duration_s
        print(f"    cores {sum(cores.values()):.2f}: {threads}; {dict(self._count_events() - events_before)}")
        print(
            f"    first link: {link_mbit_per_s:.1f} Mbit/s, {usage['sent_count'] / duration_s:.0f} packets/s, "
            f"{usage['sent_udp_bytes'] / max(usage['sent_bytes'], 1):.0%} UDP, {usage['dropped_count']} dropped; "
            f"the load began {report['start_time_us'] / 1e6 - start_time:.1f} s late",
            flush=True,
        )
        if process.returncode != 0:
            self._failed_labels.append(label)
            print(f"    FAILED: {report['wrong_answers']}, {report['generator_errors']}, {process.stderr[-400:]}")
        return RunResult(report, link_mbit_per_s)

    def send_commands(
        self, template: str, rate: int, command_count: int, connection_count: int = 6, max_in_flight: int = 2000
    ) -> None:
        """Runs native/resp_load.c, which has no TLS, against the replicas of the first region."""
        region = self.cluster.network.regions[0]
        addresses = [str(row["resp_address"]) for row in self.cluster.used_replicas if row["region"] == region]
        program = str(compile_native("resp_load", self.cluster.directory))
        counts = map(str, [connection_count, rate, command_count, max_in_flight])
        output = run_command(*self.cluster.client_prefix, program, ",".join(addresses), *counts, template)
        print(f"    {template}: {output.strip()}", flush=True)

    def check_history(self) -> None:
        """Runs `latchdb check` on all runs so far. Exits if it, or a generator, has failed."""
        command = [self.cluster.options.binary, "check", *map(str, self._histories)]
        process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
        print(f"history check: {'; '.join(process.stdout.splitlines()[-2:])}", flush=True)
        if process.returncode == 0 and not self._failed_labels:
            return
        if self._report_directory:
            destination = Path(tempfile.mkdtemp(prefix="failed-", dir=self._report_directory))
            (destination / "check.txt").write_text(process.stdout)
            for path in [*self._histories, *map(self.cluster.get_log_path, self.cluster.replicas)]:
                shutil.copy(path, destination)
        sys.exit(f"the history check exited with status {process.returncode}; failed runs: {self._failed_labels}")

#!/usr/bin/env python3
"""Runs benchmark steps on a new cluster of three pinned replicas, and prints one line for each.

A step is the quoted arguments of `latchdb bench`, such as "run --rate 50000", or "idle". Latencies are in milliseconds,
as p50/p99/p99.9/max. CPU use is that of the first replica's threads in its median busy half second, in percent of a core.
"""

import argparse
import json
import os
import resource
import shlex
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from pinned_cluster import (
    DEFAULT_BINARY,
    assign_cores,
    read_process_field,
    read_thread_cpu_ns,
    run_command,
    start_cluster,
)

CPU_SAMPLE_INTERVAL_S = 0.5
IDLE_SETTLING_S = 2
IDLE_DURATION_S = 5
Report = dict[str, Any]


def measure_idle_replica(pid: int) -> str:
    time.sleep(IDLE_SETTLING_S)
    start_cpu_ns, start_bytes = read_thread_cpu_ns(pid), read_process_field(pid, "io", "write_bytes")
    time.sleep(IDLE_DURATION_S)
    cpu_percent = (read_thread_cpu_ns(pid) - start_cpu_ns).total() / IDLE_DURATION_S / 1e7
    written_bytes = read_process_field(pid, "io", "write_bytes") - start_bytes
    resident_mib = read_process_field(pid, "status", "VmRSS") // 1024
    return f"cpu {cpu_percent:.2f}% written {written_bytes} B in {IDLE_DURATION_S} s, resident {resident_mib} MiB"


def run_generator(command: list[str], pid: int) -> tuple[Report, str]:
    """Returns the report of `command`, and the CPU use of process `pid` meanwhile. Exits on a wrong answer."""
    samples = []
    with tempfile.TemporaryFile("w+") as output, subprocess.Popen(command, stdout=output) as process:
        while process.poll() is None:
            start_cpu_ns = read_thread_cpu_ns(pid)
            time.sleep(CPU_SAMPLE_INTERVAL_S)
            samples.append(read_thread_cpu_ns(pid) - start_cpu_ns)
        output.seek(0)
        if process.returncode != 0:
            sys.exit(f"{shlex.join(command)} failed:\n{output.read()[-500:]}")
        report = json.load(output)
    busy_samples = sorted(samples, key=lambda sample: sample["client"])[len(samples) // 2 :]
    medians_ns = {name: statistics.median(sample[name] for sample in busy_samples) for name in sorted(samples[-1])}
    percents = {name: round(median_ns / CPU_SAMPLE_INTERVAL_S / 1e7) for name, median_ns in medians_ns.items()}
    return report, " ".join(f"{name[:3]}{percent}" for name, percent in percents.items() if percent > 0)


def format_latency(summary: Report, fields: tuple[str, ...] = ("p50_ms", "p99_ms", "p999_ms", "max_ms")) -> str:
    return "/".join("miss" if summary[field] is None else f"{summary[field]:.4g}" for field in fields)


def format_run(report: Report) -> str:
    latencies = report["latencies"]
    acknowledgement = latencies.get("successful_acknowledgement", latencies["acknowledgement"])
    parts = [f"{report['acknowledged_per_s'] / 1e6:.2f}M/s ack {format_latency(acknowledgement)}"]
    for label, metric in [("thr", "threshold"), ("seal", "sealed"), ("qry", "query"), ("gen", "generator_delay")]:
        if metric in latencies:
            parts.append(f"{label} {format_latency(latencies[metric], ('p99_ms',))}")
    parts.append(f"ckpt {sum(replica['checkpoint_count'] for replica in report['replicas'])}")
    parts.extend(f"{code} {error['count']}" for code, error in report["errors"].items())
    return " ".join(parts)


def format_report(subcommand: str, report: Report) -> str:
    match subcommand:
        case "run":
            return format_run(report)
        case "saturate":
            latency = report["latency"]
            details = f"misses {latency['miss_count']} catch-up {report.get('catch_up_ms')}"
            return f"{report['items_per_s'] / 1e6:.3f}M/s {format_latency(latency)} {details}"
        case "waiting":
            times = f"posted {report['posting_ms']} answered {report['answering_ms']}"
            return f"{times} {format_latency(report['latency'])}"
        case "commands":
            rates: dict[str, list[str]] = {}
            for timing in report["timings"]:
                rates.setdefault(timing["command"], []).append(f"{timing['interface'][0]}{timing['commands_per_s']}")
            return "; ".join(f"{command} {' '.join(values)}" for command, values in rates.items())
        case _:
            return f"{report['duration_ms']} ms, {report['memory_bytes'] / report['key_count']:.1f} B/key"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="+", metavar="STEP")
    parser.add_argument("--latchdb", default=DEFAULT_BINARY, help="the binary (default: the release build)")
    parser.add_argument("--generator", help="another binary for the load generator")
    parser.add_argument("--directory", help="where to create the data directories; it must be on a real disk")
    parser.add_argument("--cores-per-replica", type=int, choices=range(1, 65), default=2, metavar="COUNT")
    parser.add_argument("--start-arguments", default="", help="for `cluster start`, such as --start-arguments=--tls")
    parser.add_argument("--uncapped", action="store_true", help="the tallies keep counting beyond the prize")
    parser.add_argument("--dataset-arguments", default="", help="for each preload and run, such as '--keys 300000'")
    parser.add_argument("--run-arguments", default="", help="for each run and saturate, such as '--duration-s 5'")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    # Unwinding stops the servers.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = assign_cores(arguments.cores_per_replica)
    schema = run_command(
        arguments.generator or arguments.latchdb, "bench", "schema", *["--uncapped"] * arguments.uncapped
    )
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        start_cluster(
            arguments.latchdb, Path(directory), cores, shlex.split(arguments.start_arguments), schema
        ) as path,
    ):
        manifest = json.loads(path.read_text())
        pid = manifest["replicas"][0]["pid"]
        os.environ.update(
            {f"LATCHDB_{key.upper()}": manifest[key] for key in ["ca_file", "token_file"] if manifest[key]}
        )
        generator = ["taskset", "-c", cores.generator, arguments.generator or arguments.latchdb, "bench"]
        for step in arguments.steps:
            subcommand, *step_arguments = shlex.split(step)
            if subcommand == "idle":
                print(f"idle: {measure_idle_replica(pid)}", flush=True)
                continue
            step_arguments += shlex.split(arguments.dataset_arguments) if subcommand in ("preload", "run") else []
            step_arguments += shlex.split(arguments.run_arguments) if subcommand in ("run", "saturate") else []
            report, cpu_use = run_generator(
                [*generator, subcommand, "--json", f"--cluster={path}", *step_arguments], pid
            )
            print(f"{step}: {format_report(subcommand, report)} cpu {cpu_use}", flush=True)


if __name__ == "__main__":
    main()

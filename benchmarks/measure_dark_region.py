#!/usr/bin/env python3
"""Measures `survives = "region"` on one machine, in five regions with the peak workload's delays, loss and mix.

  steady   acknowledgements, threshold answers and sealed answers without a fault, against the network's floors
  outage   a region is cut off, frozen or destroyed: the time until answers resume, and until its sessions can read elsewhere
  cost     keyspaces that do not survive a region, in clusters without and with spanning members
  long     a cut that outlasts small log and memory limits, and the return of the region

`latchdb bench run` loads the regions that stay up, and verifies its answers. Each run has its own cluster. The script needs the
Python library, as in the `.venv` of scripts/setup-python. Options that it does not know are passed to `latchdb bench run`.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import os
import shutil
import statistics
import sys
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from measure_repair import REGION_NAMES, JsonObject, fetch_status
from pinned_cluster import DEFAULT_BINARY, run_command
from region_probes import (
    ANSWER_TIMEOUT_S,
    PROBE_SCHEMA,
    ROUND_TRIPS_MS,
    Prober,
    Sample,
    compute_floor_ms,
    compute_percentile,
    list_ordinary_replicas,
)

import latchdb

FAULTS = ["cut", "frozen", "destroyed"]
MIB = 1 << 20
NORMAL_ANSWER_MS = 1000
WARMUP_S = 5
LEAD_TIME_S = 5  # From the first probe of an outage until its fault.
OUTAGE_S = 12
REJOIN_TIMEOUT_S = 300
PEAK_RATE = 2_000_000
DEFAULT_LOG_LIMIT_MIB = 2048


class Deployment:
    def __init__(self, options: argparse.Namespace, name: str) -> None:
        self.options, self.directory = options, options.directory / name
        self.replicas: list[JsonObject] = []
        self.prober = Prober(self.replicas, options.probes_per_s)
        self.report: JsonObject = {}  # Of the last `latchdb bench run`.

    async def run_cluster_command(self, *arguments: str) -> None:
        command = [self.options.binary, "cluster", f"--directory={self.directory / 'cluster'}", *arguments]
        await asyncio.to_thread(run_command, *command)

    @contextlib.asynccontextmanager
    async def run_cluster(self, survives_region: bool, start_arguments: Sequence[str]) -> AsyncIterator[None]:
        options, schema_path = self.options, self.directory / "schema.toml"
        self.directory.mkdir()
        schema = run_command(options.binary, "bench", "schema", *["--survives=region"] * survives_region)
        schema_path.write_text(schema + PROBE_SCHEMA * survives_region)
        arguments = [f"--schema={schema_path}", f"--regions={','.join(REGION_NAMES)}", "--loss-percent=0.1"]
        arguments += [f"--link={':'.join(pair)}={round_trip_ms}" for pair, round_trip_ms in ROUND_TRIPS_MS.items()]
        arguments += [f"--base-port={options.base_port}"] if options.base_port else []
        arguments += [f"--set={setting}" for setting in options.set]
        try:
            await self.run_cluster_command("start", *arguments, *start_arguments)
            self.replicas += json.loads((self.directory / "cluster/cluster.json").read_text())["replicas"]
            yield
        finally:
            await self.prober.close_clients()
            await self.run_cluster_command("stop")
            shutil.rmtree(self.directory / "cluster/deployment")

    def list_replicas(self, regions: Sequence[str]) -> list[JsonObject]:
        return [replica for replica in self.replicas if replica["region"] in regions]

    async def list_statuses(self, regions: Sequence[str]) -> list[JsonObject]:
        return await asyncio.gather(*(asyncio.to_thread(fetch_status, peer) for peer in self.list_replicas(regions)))

    async def count_acknowledged_updates(self, regions: Sequence[str]) -> int:
        return sum(status["counters"]["acknowledged_updates"] for status in await self.list_statuses(regions))

    @contextlib.asynccontextmanager
    async def run_load(self, regions: Sequence[str], duration_s: int) -> AsyncIterator[None]:
        """Enters after the warm-up. On exit, waits for the benchmark and sets `report`."""
        options, manifest_path, report_path = (
            self.options,
            self.directory / "loaded.json",
            self.directory / "bench.json",
        )
        manifest_path.write_text(json.dumps({"replicas": list_ordinary_replicas(self.replicas, regions)}))
        dataset = [f"--cluster={manifest_path}", f"--keys={options.keys}"]
        await asyncio.to_thread(run_command, options.binary, "bench", "preload", *dataset)
        preloaded_count = await self.count_acknowledged_updates(regions)
        command = [options.binary, "bench", "run", *dataset, "--json", "--timeline", f"--rate={options.rate}"]
        command += [f"--warmup-s={WARMUP_S}", f"--duration-s={duration_s}", "--round-trip-ms=peak"]
        with report_path.open("w") as report, (self.directory / "bench.log").open("w") as log:
            process = await asyncio.create_subprocess_exec(
                *command, *options.bench_arguments, stdout=report, stderr=log
            )
        try:
            while process.returncode is None and await self.count_acknowledged_updates(regions) < preloaded_count + 100:
                await asyncio.sleep(0.1)
            await asyncio.sleep(WARMUP_S)
            yield
            if await process.wait() != 0:
                (self.directory / "statuses.json").write_text(json.dumps(await self.list_statuses(regions)))
                raise RuntimeError(f"`latchdb bench run` failed: see the files in {self.directory}")
        finally:
            if process.returncode is None:
                process.kill()
        self.report = json.loads(report_path.read_text())

    def count_failed_updates(self) -> int:
        return sum(self.report["counts"].get(f"{kind}_updates", 0) for kind in ("refused", "unknown", "unsent"))


def print_header(*columns: str) -> None:
    print(f"\n| {' | '.join(columns)} | Load average |\n{'|---' * (len(columns) + 1)}|", flush=True)


def print_row(*columns: object) -> None:
    print(f"| {' | '.join(map(str, columns))} | {os.getloadavg()[0]:.0f} |", flush=True)


def format_percentiles(samples_ms: Sequence[float]) -> str:
    return " / ".join(f"{compute_percentile(samples_ms, percent):.0f}" for percent in (50, 99))


def list_sealed_ms(samples: Sequence[Sample]) -> list[float]:
    return [latency_ms for sample in samples for _, latency_ms in sample.sealed_ms]


async def measure_steady_state(options: argparse.Namespace) -> None:
    measures = ["Acknowledgement above its floor", "Threshold answer above its floor", "Sealed answer"]
    print_header("Run", *(f"{measure}, p50 / p99 ms" for measure in measures), "Probes", "Failed updates")
    for run_index in range(options.runs):
        deployment = Deployment(options, f"steady-{run_index}")
        async with (
            deployment.run_cluster(True, ["--spanning"]),
            deployment.run_load(REGION_NAMES, options.duration_s + 2),
        ):
            samples = await deployment.prober.collect_samples(REGION_NAMES, options.duration_s)
        latencies_ms = [
            [sample.acknowledgement_ms - compute_floor_ms(sample.region, sample.region) for sample in samples],
            [
                latency_ms - compute_floor_ms(sample.region, reader)
                for sample in samples
                for reader, latency_ms in sample.threshold_ms
            ],
            list_sealed_ms(samples),
        ]
        print_row(run_index, *map(format_percentiles, latencies_ms), len(samples), deployment.count_failed_updates())


def compute_recovery_s(samples: Sequence[Sample], fault_time: float) -> float:
    """Returns when the first later probe of each region, and every slower one than normal, was answered everywhere."""
    first_samples = {sample.region: sample for sample in reversed(samples) if sample.scheduled_time >= fault_time}
    slow_samples = [sample for sample in samples if sample.get_slowest_ms() > NORMAL_ANSWER_MS]
    return max(
        sample.scheduled_time + sample.get_slowest_ms() / 1000 - fault_time
        for sample in [*first_samples.values(), *slow_samples]
    )


async def move_session(prober: Prober, token: str, sample: Sample, region: str) -> float:
    """Returns the time at which the session of `token` has read `sample` in `region`."""
    session, deadline = prober.connect_region(region).create_session(token), time.monotonic() + ANSWER_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(latchdb.CommandError):
            if await sample.read_threshold(session, 0):
                return time.monotonic()
            raise RuntimeError(f"a session does not read its acknowledged win {sample.name} in {region}")
    return math.inf


async def measure_outage(deployment: Deployment, fault: str, dark_region: str) -> None:
    prober, survivors = deployment.prober, [region for region in REGION_NAMES if region != dark_region]
    async with deployment.run_cluster(True, ["--spanning"]), deployment.run_load(survivors, LEAD_TIME_S + OUTAGE_S):
        probes = asyncio.create_task(prober.collect_samples(survivors, LEAD_TIME_S + OUTAGE_S))
        dark_writes = asyncio.create_task(prober.collect_samples([dark_region], LEAD_TIME_S + 2, observes=False))
        await asyncio.sleep(LEAD_TIME_S)
        session, last_sample = prober.connect_region(dark_region), prober.create_sample(dark_region, time.monotonic())
        await session.submit_updates(last_sample.list_updates())
        await session.raise_max("probe_best:session", 1)
        fault_time = time.monotonic()
        if fault == "frozen":
            await deployment.run_cluster_command("pause", dark_region)
        else:  # The partition also keeps the resets of destroyed replicas from the survivors.
            await deployment.run_cluster_command("partition", dark_region, ",".join(survivors))
            await session.raise_max("probe_best:session", 2)
        if fault == "destroyed":
            await deployment.run_cluster_command("kill", dark_region)
        token = session.export_session()
        read_times = await asyncio.gather(*(move_session(prober, token, last_sample, region) for region in survivors))
        samples, reader = await probes, prober.connect_region(survivors[0])
        acknowledged = [sample for sample in await dark_writes if math.isfinite(sample.acknowledgement_ms)]
        reads = [read(reader, 1) for sample in acknowledged for read in (sample.read_threshold, sample.read_round)]
        lost_count = (await asyncio.gather(*reads)).count(False)
    print_row(
        fault,
        dark_region,
        f"{compute_recovery_s(samples, fault_time):.2f}",
        f"{max(read_times) - fault_time:.2f}",
        f"{lost_count} of {len(reads)}",
        deployment.count_failed_updates(),
    )


async def measure_outages(options: argparse.Namespace) -> None:
    print_header(
        "Fault", "Region", "Answers resume, s", "A session reads elsewhere, s", "Lost updates", "Failed updates"
    )
    for fault, run_index in itertools.product(options.fault or FAULTS, range(options.runs)):
        # The first is a mirror of every other region.
        dark_region = REGION_NAMES[run_index % len(REGION_NAMES)]
        await measure_outage(Deployment(options, f"{fault}-{run_index}"), fault, dark_region)


async def measure_cost(options: argparse.Namespace) -> None:
    metrics = ["acknowledgement", "threshold", "sealed"]
    print_header("Spanning members", *(f"{metric.title()}, p50 / p99 ms" for metric in metrics))
    latencies_ms: dict[tuple[bool, str, str], list[float]] = {}
    quantiles = ["p50_ms", "p99_ms"]
    for run_index, has_spanning in itertools.product(range(options.runs), (False, True)):
        deployment = Deployment(options, f"cost-{run_index}-{'with' if has_spanning else 'without'}")
        cluster = deployment.run_cluster(False, ["--spanning"] * has_spanning)
        async with cluster, deployment.run_load(REGION_NAMES, options.duration_s):
            pass
        for metric, quantile in itertools.product(metrics, quantiles):
            latency_ms = deployment.report["latencies"][metric][quantile] or math.inf
            latencies_ms.setdefault((has_spanning, metric, quantile), []).append(latency_ms)
        columns = [[f"{latencies_ms[has_spanning, metric, name][-1]:.1f}" for name in quantiles] for metric in metrics]
        print_row("with" if has_spanning else "without", *map(" / ".join, columns))
    medians = {name: statistics.median(values) for name, values in latencies_ms.items()}
    columns = [
        [f"{medians[True, metric, name] / medians[False, metric, name] - 1:+.0%}" for name in quantiles]
        for metric in metrics
    ]
    print_row("change of the median", *map(" / ".join, columns))


async def measure_rejoin(deployment: Deployment, dark_region: str, survivor: str) -> float:
    """Heals the cut. Returns the time until every replica of `dark_region` has sealed a round of its own."""
    prober, heal_time = deployment.prober, time.monotonic()
    client = prober.connect_region(survivor)
    await client.submit_updates(prober.create_sample(survivor, heal_time).list_updates())
    heal_time = time.monotonic()
    await deployment.run_cluster_command("heal")

    async def seal_round(replica: JsonObject) -> float:
        session = prober.connect_replicas([replica]).create_session(client.export_session())
        sample = prober.create_sample(dark_region, heal_time)
        while time.monotonic() < heal_time + REJOIN_TIMEOUT_S:
            with contextlib.suppress(latchdb.CommandError, latchdb.BatchError):
                await session.submit_updates(sample.list_updates())
                if await sample.read_round(session):
                    return time.monotonic() - heal_time
        return math.inf

    return max(await asyncio.gather(*map(seal_round, deployment.list_replicas([dark_region]))))


async def measure_long_outage(options: argparse.Namespace) -> None:
    deployment, (dark_region, *survivors) = Deployment(options, "long"), REGION_NAMES
    limits = {
        "replication.log_limit_bytes": options.log_limit_mib * MIB,
        "memory_limit_bytes": options.memory_limit_mib * MIB,
    }
    scale = DEFAULT_LOG_LIMIT_MIB // options.log_limit_mib
    limits |= {"log_segment_bytes": 16 * MIB // scale, "replication.cache_bytes_per_region": 96 * MIB // scale}
    arguments = ["--spanning", *(f"--set=settings.{name}={value}" for name, value in limits.items())]
    part_s = options.long_outage_s // 4
    print_header("Period", "Sealed answer at the survivors, p50 / p99 ms", "Largest store, MiB", "Largest process, MiB")

    async def measure_period(name: str, duration_s: int) -> None:
        samples = await deployment.prober.collect_samples(survivors, duration_s)
        store_bytes = max(status["memory_bytes"] for status in await deployment.list_statuses(survivors))
        paths = [Path(f"/proc/{replica['pid']}/statm") for replica in deployment.list_replicas(survivors)]
        process_bytes = max(int(path.read_text().split()[1]) for path in paths) * os.sysconf("SC_PAGE_SIZE")
        print_row(name, format_percentiles(list_sealed_ms(samples)), store_bytes // MIB, process_bytes // MIB)

    load_s = LEAD_TIME_S + options.long_outage_s + options.duration_s + 10
    async with deployment.run_cluster(True, arguments), deployment.run_load(survivors, load_s):
        await measure_period("before the cut", LEAD_TIME_S)
        await deployment.run_cluster_command("partition", dark_region, ",".join(survivors))
        for index in range(4):
            await measure_period(f"{index * part_s} to {(index + 1) * part_s} s of the cut", part_s)
        rejoin_s, _ = await asyncio.gather(
            measure_rejoin(deployment, dark_region, survivors[0]), measure_period("after the heal", options.duration_s)
        )
    hours = options.long_outage_s * options.rate * scale / PEAK_RATE / 3600
    print(f"\nIn proportion to the log limit, the cut had the updates of {hours:.2f} hours at peak.")
    print(
        f"{deployment.count_failed_updates()} updates failed. {dark_region} sealed rounds {rejoin_s:.1f} s after the heal."
    )


SCENARIOS = {
    "steady": measure_steady_state,
    "outage": measure_outages,
    "cost": measure_cost,
    "long": measure_long_outage,
}


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable; the default is all")
    parser.add_argument("--fault", action="append", choices=FAULTS, help="of `outage`; repeatable; the default is all")
    parser.add_argument("--directory", type=Path, required=True, help="is created, and keeps the logs and reports")
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--base-port", type=int, help="the first of 81 ports; the default is free ports")
    parser.add_argument(
        "--set", action="append", default=[], metavar="TABLE.KEY=VALUE", help="of `latchdb cluster start`; repeatable"
    )
    parser.add_argument("--runs", type=int, default=3, help="of each scenario but `long`; each darkens another region")
    parser.add_argument("--keys", type=int, default=300_000)
    parser.add_argument("--rate", type=int, default=100_000, help="updates per second")
    parser.add_argument("--probes-per-s", type=float, default=10)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--long-outage-s", type=int, default=240)
    parser.add_argument("--log-limit-mib", type=int, default=32, help="of `long`")
    parser.add_argument("--memory-limit-mib", type=int, default=128, help="of `long`")
    options, bench_arguments = parser.parse_known_args()
    options.bench_arguments = bench_arguments
    options.directory.mkdir()
    for scenario in options.scenario or SCENARIOS:
        asyncio.run(SCENARIOS[scenario](options))
    return 0


if __name__ == "__main__":
    sys.exit(main())

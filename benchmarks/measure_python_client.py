"""Measures the updates per second of the Python client: threads, asyncio tasks and batches. It verifies the counts."""

from __future__ import annotations

import argparse
import asyncio
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import latchdb
from latchdb.testing import start_cluster

SCHEMA = 'keyspaces.wins = { type = "tally", progress_cap = 1_000_000 }'
KEY_COUNT = 1000
BATCH_SIZE = 4096

# Takes the addresses, the key prefix, the worker count and the end time. Returns the number of updates.
Workload = Callable[[list[str], str, int, float], int]


def build_update(prefix: str, worker_index: int, sequence: int) -> latchdb.Tally:
    return latchdb.Tally(f"{prefix}{(worker_index * 31 + sequence) % KEY_COUNT}", f"{worker_index}-{sequence}")


def run_threads(addresses: list[str], prefix: str, worker_count: int, end_time: float) -> int:
    def send_updates(worker_index: int) -> int:
        count = 0
        while time.monotonic() < end_time:
            client.submit_update(build_update(prefix, worker_index, count))
            count += 1
        return count

    with latchdb.Client(addresses) as client, ThreadPoolExecutor(worker_count) as executor:
        return sum(executor.map(send_updates, range(worker_count)))


def run_tasks(addresses: list[str], prefix: str, worker_count: int, end_time: float) -> int:
    async def send_updates(client: latchdb.AsyncClient, worker_index: int) -> int:
        count = 0
        while time.monotonic() < end_time:
            await client.submit_update(build_update(prefix, worker_index, count))
            count += 1
        return count

    async def run_workers() -> int:
        async with latchdb.AsyncClient(addresses) as client:
            return sum(await asyncio.gather(*(send_updates(client, index) for index in range(worker_count))))

    return asyncio.run(run_workers())


def run_batches(addresses: list[str], prefix: str, worker_count: int, end_time: float) -> int:
    count = 0
    with latchdb.Client(addresses) as client:
        while time.monotonic() < end_time:
            client.submit_updates(build_update(prefix, index, count) for index in range(worker_count))
            count += 1
    return count * worker_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/latchdb")
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=3)
    arguments = parser.parse_args()
    workloads: list[tuple[str, Workload, int]] = [("threads", run_threads, count) for count in (1, 8, 64)]
    workloads += [("tasks", run_tasks, 64), ("batch", run_batches, BATCH_SIZE)]
    with tempfile.TemporaryDirectory() as directory:
        (schema_file := Path(directory) / "schema.toml").write_text(SCHEMA)
        options = ["--shards", str(arguments.shards)] if arguments.shards > 1 else []
        with start_cluster(schema_file, arguments=["--no-proxy", *options], binary=arguments.binary) as cluster:
            for name, run_workload, worker_count in workloads:
                prefix, start_time, start_cpu = f"wins:{name}-{worker_count}-", time.monotonic(), time.process_time()
                count = run_workload(cluster.list_addresses(), prefix, worker_count, start_time + arguments.seconds)
                rate, cpu_seconds = count / (time.monotonic() - start_time), time.process_time() - start_cpu
                print(f"{name} {worker_count}: {rate:.0f} updates/s, {cpu_seconds / count * 1e6:.0f} µs of CPU each")
                time.sleep(0.3)
                with latchdb.Client(cluster.list_addresses()) as client:
                    values = client.submit_queries(latchdb.Progress(f"{prefix}{index}") for index in range(KEY_COUNT))
                if (total := sum(value for value in values if isinstance(value, int))) != count:
                    raise SystemExit(f"the keys hold {total} events, expected {count}")


if __name__ == "__main__":
    main()

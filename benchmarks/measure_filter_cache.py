#!/usr/bin/env python3
"""Compares the time to seal a new round in a keyspace with a season of old rounds, and in an empty one.

The store is a scale model: --scale divides the 810 million rounds of a season and the memory limit of 4 GiB. The rounds have
one short result, so only their number is to scale. Each probe fills a round at one replica, and awaits it at another.
"""

import argparse
import itertools
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from measure_cold_data import HISTORY_SCHEMA, Cluster, encode_command, evict_page_cache, fill_rounds, open_connection
from pinned_cluster import DEFAULT_BINARY, REPLICA_COUNT, assign_cores, run_command, start_cluster

SEASON_ROUND_COUNT = 810_000_000
MEMORY_LIMIT_BYTES = 4 << 30
RESULT_BYTES = 8
PROBE_COUNT = 1500
PROBE_NUMBERS = itertools.count(time.time_ns())


def time_seals(writer_address: str, reader_address: str, *keyspaces: str) -> dict[str, list[float]]:
    """Returns the median and the p99 of each keyspace, in milliseconds."""
    latencies_ms: dict[str, list[float]] = {keyspace: [] for keyspace in keyspaces}
    with (
        open_connection(writer_address) as writer,
        open_connection(reader_address) as reader,
        writer.makefile("rb") as acknowledgements,
        reader.makefile("rb") as answers,
    ):
        reader.sendall(encode_command(b"SESSION", b"new"))
        answers.readline()
        for keyspace in [*latencies_ms] * PROBE_COUNT:
            key, started_at = f"{keyspace}:probe-{next(PROBE_NUMBERS)}".encode(), time.perf_counter()
            writer.sendall(encode_command(b"FILL", key, b"0", b"ada"))
            reader.sendall(encode_command(b"FINAL", key, b"WAIT", b"10000"))
            answer = answers.read(len(encode_command(b"ada")))
            latencies_ms[keyspace].append(1000 * (time.perf_counter() - started_at))
            if (acknowledgements.readline(), answer) != (b"+OK\r\n", encode_command(b"ada")):
                sys.exit(f"{key!r} was refused, or has the answer {answer!r}")
    percentiles = {keyspace: statistics.quantiles(samples, n=100) for keyspace, samples in latencies_ms.items()}
    return {keyspace: [round(values[49], 2), round(values[98], 2)] for keyspace, values in percentiles.items()}


def run_steps(cluster: Cluster, round_count: int) -> None:
    addresses = [replica["resp_address"] for replica in cluster.list_replicas()]
    schema_path = cluster.manifest_path.parent / "history.toml"
    schema_path.write_text(HISTORY_SCHEMA + HISTORY_SCHEMA.replace("history", "empty"))
    run_command(cluster.binary, "schema", "apply", str(schema_path), f"--address={addresses[0]}")

    def fill_history() -> None:
        shares = [range(index, round_count, REPLICA_COUNT) for index in range(REPLICA_COUNT)]
        sizes = [RESULT_BYTES] * REPLICA_COUNT
        with ProcessPoolExecutor(REPLICA_COUNT) as executor:
            list(executor.map(fill_rounds, addresses, shares, sizes, sizes))

    cluster.measure_step("history", fill_history)
    for _ in range(3):
        for replica in cluster.list_replicas():
            evict_page_cache(Path(replica["data_directory"]))
        cluster.measure_step("seals", lambda: time_seals(addresses[0], addresses[-1], "empty", "history"))
    cluster.measure_step("digests", cluster.compare_digests)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", default=DEFAULT_BINARY, help="the latchdb executable")
    parser.add_argument("--directory", help="where the temporary data directories are created")
    parser.add_argument("--base-port", default="7000", help="the first port of the cluster")
    parser.add_argument("--cores-per-replica", type=int, default=2, help="the generator gets the remaining cores")
    parser.add_argument("--scale", type=int, default=256)
    arguments = parser.parse_args()
    limit_bytes, cores = MEMORY_LIMIT_BYTES // arguments.scale, assign_cores(arguments.cores_per_replica)
    options = [f"--set=settings.memory_limit_bytes={limit_bytes}", f"--base-port={arguments.base_port}"]
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        start_cluster(arguments.binary, Path(directory), cores, options) as path,
    ):
        run_steps(Cluster(arguments.binary, path), SEASON_ROUND_COUNT // arguments.scale)


if __name__ == "__main__":
    main()

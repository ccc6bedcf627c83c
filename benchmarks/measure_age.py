#!/usr/bin/env python3
"""Ages a local cluster of three replicas, and compares it with a new one in alternating runs.

  streams    closes streams, with millisecond timeouts
  writers    issues writers, and increments a counter with each
  members    adds replicas that never start, and removes them
  keyspaces  creates and retires keyspaces that have triggers of two groups

Both clusters then get the same keys. The script needs the redis package.
"""

import argparse
import contextlib
import itertools
import json
import re
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import redis
from pinned_cluster import DEFAULT_BINARY, run_command

SCHEMA = '[keyspaces.best]\ntype = "max"\n[keyspaces.wins]\ntype = "counter"\n[keyspaces.rounds]\ntype = "slots(1)"\n'
SHORT_TIMEOUTS = {"failure_timeout_ms": 4, "probe_interval_ms": 6, "timer_interval_ms": 1}
PIPELINE_LENGTH = 10_000
# The number of members or keyspaces in one change of the catalog.
CHANGE_SIZE = 250
SAMPLE_COUNT = 200
DEFAULT_COUNTS = {"streams": 1_000_000, "writers": 100_000_000, "members": 10_000, "keyspaces": 10_000}

JsonObject = dict[str, Any]
# The redis package does not annotate execute_command.
Client = Any


@dataclass(frozen=True)
class Cluster:
    binary: str
    directory: Path

    def run_command(self, *arguments: str) -> None:
        run_command(self.binary, "cluster", "--directory", str(self.directory), *arguments)

    def read_replicas(self) -> list[JsonObject]:
        return list(json.loads((self.directory / "cluster.json").read_text())["replicas"])

    def connect_client(self, index: int = 0) -> Client:
        return redis.Redis.from_url(f"redis://{self.read_replicas()[index]['resp_address']}", socket_timeout=60)

    def send_admin_request(self, request: str, index: int = 0, **fields: object) -> JsonObject:
        """Repeats the request for as long as its outcome is unknown, or it is refused for now."""
        while True:
            try:
                message = json.dumps({"request": request, **fields})
                return dict(json.loads(self.connect_client(index).execute_command("ADMIN", message)))
            except redis.ResponseError as error:
                if not str(error).startswith(("UNKNOWN", "REFUSED")):
                    raise
                time.sleep(0.1)

    def read_status(self, index: int = 0) -> JsonObject:
        return dict(self.send_admin_request("get_status", index, include_digest=False)["status"])

    def run_pipeline(self, commands: Iterable[tuple[object, ...]]) -> list[object]:
        pipeline = self.connect_client().pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        return list(pipeline.execute())


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, directory: Path, port_offset: int) -> Iterator[Cluster]:
    cluster, schema_path = Cluster(options.binary, directory), directory.with_suffix(".toml")
    schema_path.write_text(SCHEMA)
    ports = [f"--base-port={options.base_port + port_offset}"] if options.base_port else []
    settings = ["--set=settings.checkpoint_interval_ms=2000", "--set=limits.shutdown_timeout_ms=1"]
    settings += [f"--set={setting}" for setting in options.set]
    try:
        cluster.run_command("start", "--schema", str(schema_path), "--no-proxy", *settings, *ports)
        yield cluster
    finally:
        cluster.run_command("stop")


def close_streams(cluster: Cluster, options: argparse.Namespace) -> None:
    def shorten_timeout(setting: re.Match[str]) -> str:
        return f"{setting[1]} = {SHORT_TIMEOUTS.get(setting[1], setting[2])}"

    configurations = {(path := Path(replica["config_file"])): path.read_text() for replica in cluster.read_replicas()}
    for path, text in configurations.items():
        path.write_text(re.sub(r"(\w+) = (\d+)", shorten_timeout, text))
    cluster.run_command("restart", "local")
    while cluster.read_status()["counters"]["closed_streams"] < options.count:
        time.sleep(1)
    for path, text in configurations.items():
        path.write_text(text)
    cluster.run_command("restart", "local")


def issue_writers(cluster: Cluster, options: argparse.Namespace) -> None:
    for _ in range(0, options.count, PIPELINE_LENGTH):
        writer_ids = cluster.run_pipeline(itertools.repeat(("WRITER",), PIPELINE_LENGTH))
        cluster.run_pipeline(("INCRBY", "wins:1", 1, "DOT", writer_id, 1) for writer_id in writer_ids)


def remove_members(cluster: Cluster, options: argparse.Namespace) -> None:
    # The HTTP port of a replica refuses the peer handshake.
    placement = {
        "region": "local",
        "failure_group": "spare",
        "peer_address": cluster.read_replicas()[1]["http_address"],
    }
    for start in range(0, options.count, CHANGE_SIZE):
        names = [f"spare-{index}" for index in range(start, start + CHANGE_SIZE)]
        cluster.send_admin_request("add_replicas", replicas=[{"name": name, **placement} for name in names])
        cluster.send_admin_request("declare_destroyed", names=names)


def retire_keyspaces(cluster: Cluster, options: argparse.Namespace) -> None:
    def format_keyspace(name: str) -> str:
        trigger = '{ at_least = 3, groups = ["payer", "mailer"] }'
        triggers = "".join(f"triggers.{name}_quest{index} = {trigger}\n" for index in range(options.trigger_count))
        return f'[keyspaces.{name}]\ntype = "tally(3)"\n{triggers}'

    for start in range(0, options.count, CHANGE_SIZE):
        names = [f"day{index}" for index in range(start, start + CHANGE_SIZE)]
        cluster.send_admin_request("apply_schema", schema="".join(map(format_keyspace, names)), backfill=None)
        for name in names:
            cluster.send_admin_request("retire_keyspace", keyspace=name, discard_events=True)


def measure_ms(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return 1000 * (time.monotonic() - start_time)


def read_resident_mib(replica: JsonObject) -> float:
    return int(re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{replica['pid']}/status").read_text())[0]) / 1024


def measure_cluster(cluster: Cluster) -> dict[str, float]:
    client, [first, _, last] = cluster.connect_client(), cluster.read_replicas()
    client.execute_command("SESSION", "NEW")

    def write_key() -> None:
        client.execute_command("MAX", "best:latency", time.monotonic_ns())

    def seal_key() -> None:
        key = f"rounds:{time.monotonic_ns()}"
        client.execute_command("FILL", key, 0, "result")
        assert any(client.execute_command("FINAL", key, "WAIT", 2_000) is not None for _ in range(5))

    results = {
        "write p50, ms": statistics.median(measure_ms(write_key) for _ in range(SAMPLE_COUNT)),
        "seal p50, ms": statistics.median(measure_ms(seal_key) for _ in range(SAMPLE_COUNT)),
        "resident, MiB": read_resident_mib(first),
        "checkpoint, MiB": (Path(first["data_directory"]) / "checkpoint").stat().st_size / 2**20,
    }
    cluster.run_command("kill", last["name"])
    shutil.rmtree(last["data_directory"])
    time.sleep(3)
    results["rejoin, ms"] = measure_ms(lambda: cluster.run_command("restart", last["name"]))
    while any(cluster.read_status(index)["redundancy"] != "two_copies" for index in range(3)):
        time.sleep(0.1)
    results["resident after the rejoin, MiB"] = read_resident_mib(cluster.read_replicas()[-1])
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=DEFAULT_COUNTS)
    parser.add_argument("--count", type=int, help=f"the default depends on the kind: {DEFAULT_COUNTS}")
    parser.add_argument("--trigger-count", type=int, default=1, help="of each retired keyspace")
    parser.add_argument("--key-count", type=int, default=1_000_000)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="for both clusters")
    parser.add_argument("--base-port", type=int)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    options = parser.parse_args()
    options.count = options.count or DEFAULT_COUNTS[options.kind]
    age_cluster = dict(
        zip(DEFAULT_COUNTS, [close_streams, issue_writers, remove_members, retire_keyspaces], strict=True)
    )

    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(options, Path(directory, "new"), 0) as new_cluster,
        start_cluster(options, Path(directory, "aged"), 20) as aged_cluster,
    ):
        aging_ms = measure_ms(lambda: age_cluster[options.kind](aged_cluster, options))
        print(f"{options.count} {options.kind} took {aging_ms / 1000:.0f} s", flush=True)
        clusters = [new_cluster, aged_cluster]
        for cluster, start in itertools.product(clusters, range(0, options.key_count, PIPELINE_LENGTH)):
            cluster.run_pipeline(("MAX", f"best:{index}", index) for index in range(start, start + PIPELINE_LENGTH))
        runs = [[measure_cluster(cluster) for cluster in clusters] for _ in range(options.run_count)]
    print("| | New | Aged | Ratio of the medians |\n|---|---|---|---|")
    for name in runs[0][0]:
        new, aged = ([run[index][name] for run in runs] for index in range(2))
        cells = " | ".join(", ".join(f"{value:.1f}" for value in values) for values in (new, aged))
        print(f"| {name} | {cells} | {statistics.median(aged) / statistics.median(new):.2f} |")


if __name__ == "__main__":
    main()

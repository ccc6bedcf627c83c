#!/usr/bin/env python3
"""Measures how long heavy requests take, and how long they delay another client's queries at the same replica.

  rank       the first RANK of a large leaderboard
  waits      many waiting queries that are woken, cancelled, or behind their session
  batches    single requests of the maximum size
  readers    clients that request large pages and read nothing
  shards     events while many consumers of other shards wait
  rejoin     a wiped replica, without triggers and with three that have fired
  operations schema changes, digests, a move and an export of many keys
  standings  TOP, REACHED and ABOVE on a leaderboard under load

It needs the Python client: run it with .venv/bin/python after scripts/setup-python.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import multiprocessing
import random
import shutil
import socket
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from multiprocessing.connection import Connection as Pipe
from pathlib import Path
from typing import Any

from pinned_cluster import DEFAULT_BINARY, run_command

import latchdb
from latchdb._core.batch import BatchCodec, QueryRequest, Request, UpdateRequest
from latchdb._core.session import parse_token

SCHEMA = """
[keyspaces]
best = { type = "max" }
board = { type = "map(max)", sealable = true }
live = { type = "map(max)", progress_cap = 1_000_000_000_000_000, progress_top = 1000 }
prizes = { type = "max", triggers.prize = { at_least = 1, groups = ["payer"] } }

[keyspaces.levels]
type = "max"
triggers.bronze = { at_least = 1, groups = ["payer"] }
triggers.silver = { at_least = 2, groups = ["payer"] }
triggers.gold = { at_least = 3, groups = ["payer"] }
"""
WAIT_MS = 600_000
PIPELINE_LENGTH = 20_000
UPDATES_PER_MS = 50


def open_socket(address: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host, int(port)), timeout=120)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


class Connection:
    """A RESP connection that does not decode replies, so that it adds little to their latency."""

    def __init__(self, address: str) -> None:
        self.socket = open_socket(address)
        self.run_command(b"SESSION NEW")

    def run_command(self, command: bytes) -> bytes:
        self.socket.sendall(command + b"\r\nPING\r\n")
        reply = bytearray()
        while not reply.endswith(b"+PONG\r\n"):
            if not (chunk := self.socket.recv(1 << 16)):
                raise ConnectionResetError("the replica closed the connection")
            reply += chunk
        return bytes(reply.removesuffix(b"+PONG\r\n"))

    def run_query(self, command: bytes) -> bytes:
        if (reply := self.run_command(command)).startswith(b"-"):
            raise RuntimeError(f"{command!r} failed: {reply!r}")
        return reply

    def write_updates(self, updates: Iterable[bytes]) -> None:
        """Repeats each pipeline until all of it is acknowledged."""
        remaining = iter(updates)
        while pipeline := list(itertools.islice(remaining, PIPELINE_LENGTH)):
            while self.run_command(b"\r\n".join(pipeline)) != b"+OK\r\n" * len(pipeline):
                time.sleep(0.1)


@dataclass(frozen=True)
class Replica:
    binary: str
    directory: Path
    index: int

    def get_field(self, name: str) -> str:
        return str(json.loads((self.directory / "cluster.json").read_text())["replicas"][self.index][name])

    def open_connection(self) -> Connection:
        return Connection(self.get_field("resp_address"))

    def run_cluster_command(self, *arguments: str) -> None:
        run_command(self.binary, "cluster", "--directory", str(self.directory), *arguments)

    def fetch_status(self) -> dict[str, Any]:
        with contextlib.closing(http.client.HTTPConnection(self.get_field("http_address"))) as connection:
            connection.request("GET", "/status")
            return dict(json.load(connection.getresponse()))

    def wait_for_status(self, name: str, expected: object) -> None:
        while self.fetch_status()[name] != expected:
            time.sleep(0.02)

    def get_cpu_seconds(self) -> float:
        paths = Path(f"/proc/{self.get_field('pid')}/task").glob("*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def get_peak_memory_mib(self) -> int:
        return int(Path(f"/proc/{self.get_field('pid')}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10


def time_call(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


def format_latencies(latencies: list[float]) -> str:
    ranked = sorted(latencies)
    percentiles = {"p50": 50, "p99": 99, "max": 100}.items()
    return (
        ", ".join(f"{name} {1000 * ranked[(len(ranked) - 1) * rank // 100]:.2f}" for name, rank in percentiles) + " ms"
    )


@contextlib.contextmanager
def run_in_background(function: Callable[..., None], *arguments: object) -> Iterator[None]:
    """Runs `function` in another process. It writes to its pipe once it runs, and returns once that is readable."""
    parent_pipe, child_pipe = multiprocessing.Pipe()
    process = multiprocessing.get_context("spawn").Process(target=function, args=(child_pipe, *arguments))
    process.start()
    child_pipe.close()
    parent_pipe.recv()
    try:
        yield
    finally:
        parent_pipe.send(None)
        process.join()


def run_probe(pipe: Pipe, replica: Replica) -> None:
    connection, latencies = replica.open_connection(), list[float]()
    pipe.send(None)
    while not (latencies and pipe.poll(0.001)):
        latencies.append(time_call(connection.run_query, b"ATLEAST prizes:probe 1"))
    print(f"other queries {format_latencies(latencies)}", flush=True)


@contextlib.contextmanager
def measure_step(replica: Replica, label: str) -> Iterator[None]:
    with run_in_background(run_probe, replica):
        start_time, start_cpu_seconds = time.monotonic(), replica.get_cpu_seconds()
        yield
        seconds, cpu_seconds = time.monotonic() - start_time, replica.get_cpu_seconds() - start_cpu_seconds
        print(f"{label}: {seconds:.2f} s, {cpu_seconds:.2f} s of CPU", end="; ", flush=True)


def encode_batches(requests: Iterable[Request]) -> bytes:
    payloads = (payload for _, payload in map(BatchCodec().encode_request, requests))
    return b"".join(b"*2\r\n$5\r\nBATCH\r\n$%d\r\n%b\r\n" % (len(payload), payload) for payload in payloads)


def fill_board(replica: Replica, key: bytes, member_count: int, score_count: int = 1 << 30) -> None:
    updates = (
        b"MAX %b %d AT player-%d" % (key, index * 2654435761 % score_count, index) for index in range(member_count)
    )
    replica.open_connection().write_updates(updates)


def seal_board(replica: Replica, key: bytes) -> None:
    replica.open_connection().write_updates([b"SEAL " + key])
    replica.open_connection().run_query(b"FINAL %b AT player-0 WAIT %d" % (key, WAIT_MS))


def measure_rank(replica: Replica) -> None:
    for key, score_count in ((b"board:distinct", 1 << 30), (b"board:tied", 100)):
        fill_board(replica, key, 5_000_000, score_count)
        for reader in (replace(replica, index=index) for index in range(3)):
            seal_board(reader, key)
            with measure_step(reader, f"first RANK of 5M members of {key.decode()}"):
                reader.open_connection().run_query(b"RANK %b player-7 WAIT %d" % (key, WAIT_MS))
    address = f"--address={replica.get_field('resp_address')}"
    with measure_step(replica, "backup"):
        run_command(replica.binary, "backup", str(replica.directory / "boards.backup"), address)
    with measure_step(replica, "retirement, and 3 s after it"):
        run_command(replica.binary, "schema", "retire", "board", "--yes", address)
        time.sleep(3)


def measure_waits(replica: Replica) -> None:
    count, writer = 400_000, replica.open_connection()
    writer.write_updates([b"MAX best:first 1"])
    [token] = parse_token(writer.run_query(b"SESSION").split()[1].decode())
    assert token is not None
    future_token = replace(token, issuer=0, frontier={max(token.frontier) + 1: 1})
    for label, key_count, after in (("distinct keys", count, None), ("lagging", 1, future_token), ("one key", 1, None)):
        items = (latchdb.AtLeast(f"best:{index % key_count}", 100).pack_item() for index in range(count))
        batches = encode_batches(QueryRequest(item, 1, WAIT_MS, after) for item in items)
        connection = replica.open_connection()
        with measure_step(replica, f"{count} waits, {label}: arrival"):
            connection.socket.sendall(batches)
            replica.wait_for_status("waiting_request_count", count)
        with measure_step(replica, f"{count} waits, {label}: 10 updates"):
            for value in range(10):
                writer.write_updates([b"MAX best:%d %d" % (label != "one key", value)])
                time.sleep(0.1)
        with measure_step(replica, f"{count} waits, {label}: cancellation"):
            connection.socket.close()
            replica.wait_for_status("waiting_request_count", 0)


def measure_batches(replica: Replica) -> None:
    count, writer = 1 << 16, replica.open_connection()
    fill_board(replica, b"board:a", 100_000)
    seal_board(replica, b"board:a")
    thresholds = [latchdb.AtLeast(f"best:{index}", 1000) for index in range(4 * count)]
    compounds = [latchdb.AllOf(*thresholds[start : start + 128]) for start in range(0, len(thresholds), 128)]
    for label, queries in ((f"{count} thresholds", thresholds[:count]), (f"{len(compounds)} ALLOF of 128", compounds)):
        batch = encode_batches([QueryRequest(b"".join(query.pack_item() for query in queries), 0, WAIT_MS, None)])
        with measure_step(replica, f"a wait for {label}, and 100 updates"), replica.open_connection().socket as waiter:
            waiter.sendall(batch)
            replica.wait_for_status("waiting_request_count", 1)
            for value in range(100):
                writer.write_updates([b"MAX best:%d %d" % (queries is compounds, value)])
        replica.wait_for_status("waiting_request_count", 0)
    requests: dict[str, Request] = {
        "8 pages of 100,000": QueryRequest(latchdb.FinalPage("board:a", 0, 100_000).pack_item() * 8, 8, WAIT_MS, None)
    }
    for label, updates in (
        ("new members", [latchdb.Max("board:b", 1, at=str(index)) for index in range(count)]),
        ("keys that fire three triggers", [latchdb.Max(f"levels:{index}", 3) for index in range(count)]),
    ):
        requests[f"{count} {label}"] = UpdateRequest(b"".join(update.pack_item() for update in updates), count)
    for label, request in requests.items():
        with measure_step(replica, label), replica.open_connection().socket as sender:
            sender.sendall(encode_batches([request]))
            sender.recv(1)


def measure_readers(replica: Replica) -> None:
    fill_board(replica, b"board:a", 100_000)
    body = json.dumps({"after": "new", "queries": [{"command": "final", "key": "board:a", "count": 100_000}] * 4})
    headers = f"host: localhost\r\ncontent-type: application/json\r\ncontent-length: {len(body)}"
    page = QueryRequest(latchdb.FinalPage("board:a", 0, 100_000).pack_item(), 1, 0, None)
    cases = [
        ("RESP", "resp_address", 200, b"FINAL board:a COUNT 100000 AFTER new\r\n" * 200),
        ("HTTP", "http_address", 200, f"POST /v1/queries HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()),
        ("BATCH", "resp_address", 1, encode_batches([page] * 1000)),
    ]
    for index, (label, address_field, client_count, request) in enumerate(cases):
        reader = replace(replica, index=index)
        seal_board(reader, b"board:a")
        reader.open_connection().run_query(b"RANK board:a player-0")
        with measure_step(reader, f"{client_count} stalled {label} readers"), contextlib.ExitStack() as sockets:
            for _ in range(client_count):
                sockets.enter_context(open_socket(reader.get_field(address_field))).sendall(request)
            time.sleep(8)
        print(f"  peak memory {reader.get_peak_memory_mib()} MiB", flush=True)


def measure_shards(replica: Replica) -> None:
    """Consumers wait on the shards beyond the last partition, which no event concerns."""
    for consumer_count in (0, 1000):
        feeds = (latchdb.Feed("prize", "payer", shard_index=1024 + n, shard_count=2048) for n in range(consumer_count))
        consumers, writer = replica.open_connection(), replica.open_connection()
        consumers.socket.sendall(encode_batches(QueryRequest(feed.pack_item(), 1, WAIT_MS, None) for feed in feeds))
        replica.wait_for_status("waiting_request_count", consumer_count)
        with measure_step(replica, f"2000 events, {consumer_count} consumers of other shards"):
            for index in range(2000):
                writer.write_updates([b"MAX prizes:%d-%d 1" % (consumer_count, index)])


def measure_rejoin(replica: Replica) -> None:
    key_count, wiped = 10_000_000, replace(replica, index=2)
    for keyspace in ("best", "levels"):
        replica.open_connection().write_updates(b"MAX %b:%d 3" % (keyspace.encode(), n) for n in range(key_count))
        for _ in range(3):
            replica.run_cluster_command("kill", wiped.get_field("name"))
            shutil.rmtree(wiped.get_field("data_directory"))
            with measure_step(replica, f"rejoin of another replica with 10M keys in {keyspace}"):
                replica.run_cluster_command("restart", wiped.get_field("name"))
                wiped.wait_for_status("key_count", key_count)
                wiped.wait_for_status("is_ready", True)
        address = f"--address={replica.get_field('resp_address')}"
        run_command(replica.binary, "schema", "retire", keyspace, "--yes", "--discard-events", address)


def measure_operations(replica: Replica) -> None:
    writer = replica.open_connection()
    with measure_step(replica, "growth to 5M keys"):
        writer.write_updates(b"MAX best:%d 3" % index for index in range(5_000_000))
    with measure_step(replica, "growth to 2M members"):
        fill_board(replica, b"board:a", 2_000_000)

    def format_triggers(keyspace: str, names: Iterable[object]) -> str:
        triggers = "".join(f'triggers.{name} = {{ at_least = 1, groups = ["payer"] }}\n' for name in names)
        return f'[keyspaces.{keyspace}]\ntype = "max"\n{triggers}'

    standings = '{ type = "map(max)", progress_cap = 9, progress_top = 9 }'
    for label, command, schema in [
        ("digest", "status", ""),
        ("export", "export --keyspace board --output-file FILE.csv", ""),
        ("trigger with backfill", "schema apply FILE --backfill", format_triggers("best", ["first"])),
        ("trigger without backfill", "schema apply FILE --no-backfill", format_triggers("best", ["second"])),
        (
            "move",
            "schema move board moved --schema FILE --yes",
            'keyspaces.moved = { type = "map(max)", sealable = true }',
        ),
        ("retirement", "schema retire best --yes --discard-events", ""),
        ("4000 triggers", "schema apply FILE", format_triggers("quests", range(4000))),
        (
            "4000 keyspaces",
            "schema apply FILE",
            "".join(f"keyspaces.k{index} = {standings}\n" for index in range(4000)),
        ),
        ("status", "status", ""),
    ]:
        path = replica.directory / "change.toml"
        path.write_text(schema)
        arguments = [argument.replace("FILE", str(path)) for argument in command.split()]
        with measure_step(replica, f"{label}, and 1 s after it"):
            run_command(replica.binary, *arguments, f"--address={replica.get_field('resp_address')}")
            time.sleep(1)


def run_board_load(pipe: Pipe, replica: Replica, key: bytes, member_count: int) -> None:
    """Nearly every update raises a score. Replies are discarded, so the rate does not depend on their latency."""
    connection, start_time = replica.open_connection(), time.monotonic()
    connection.socket.settimeout(None)
    pipe.send(None)
    for tick in itertools.takewhile(lambda _: not pipe.poll(), itertools.count()):
        base_score = (1 << 30) + time.monotonic_ns() // 1000
        scores = ((base_score + random.getrandbits(20), random.randrange(member_count)) for _ in range(UPDATES_PER_MS))
        connection.socket.sendall(b"".join(b"MAX %b %d AT player-%d\r\n" % (key, *entry) for entry in scores))
        with contextlib.suppress(BlockingIOError):
            assert b"-" not in connection.socket.recv(1 << 16, socket.MSG_DONTWAIT), "an update failed"
        time.sleep(max(start_time + tick / 1000 - time.monotonic(), 0))


def time_standings(replica: Replica, key: str) -> None:
    resp, web = replica.open_connection(), http.client.HTTPConnection(replica.get_field("http_address"))
    client = latchdb.Client(replica.get_field("resp_address"))

    def post_query(command: str, field: str, number: int) -> None:
        body = {"after": "new", "queries": [{"command": command, "key": key, field: number}]}
        web.request("POST", "/v1/queries", json.dumps(body).encode(), {"content-type": "application/json"})
        assert b'"error"' not in web.getresponse().read()

    methods: dict[str, Callable[..., object]] = {
        "top": client.get_top_scores,
        "reached": client.get_reached_page,
        "above": client.count_members_above,
    }
    for command, count in itertools.product(methods, (10, 1000)):
        latencies: dict[str, list[float]] = {"RESP": [], "HTTP": [], "Python": []}
        for _ in range(200):
            number = count if command == "top" else client.get_top_scores(key, count)[-1]
            latencies["RESP"].append(time_call(resp.run_query, f"PROGRESS {key} {command} {number}".encode()))
            latencies["HTTP"].append(time_call(post_query, command, "count" if command == "top" else "score", number))
            latencies["Python"].append(time_call(methods[command], key, number))
        print(f"  {command} {count}:", "; ".join(f"{name} {format_latencies(v)}" for name, v in latencies.items()))


def measure_standings(replica: Replica) -> None:
    for key, member_count in ((b"live:small", 50), (b"live:large", 1_000_000)):
        fill_board(replica, key, member_count)
        print(f"{member_count} members, {1000 * UPDATES_PER_MS} updates/s")
        with run_in_background(run_board_load, replica, key, member_count):
            time_standings(replica, key.decode())
    client = latchdb.Client(replica.get_field("resp_address"))
    fill_board(replica, b"board:large", 1_000_000)
    for label, key in [("no index", b"board:large"), ("index", b"live:large"), ("queried index", b"live:large")] * 3:
        with run_in_background(run_board_load, replica, key, 1_000_000), measure_step(replica, label):
            end_time = time.monotonic() + 4
            while time.monotonic() < end_time:
                if label == "queried index":
                    lowest_score = client.get_top_scores(key, 100)[-1]
                    client.submit_queries([latchdb.Reached(key, lowest_score), latchdb.Above(key, lowest_score)])
                time.sleep(0.01)


SCENARIOS = {
    "rank": measure_rank,
    "waits": measure_waits,
    "batches": measure_batches,
    "readers": measure_readers,
    "shards": measure_shards,
    "rejoin": measure_rejoin,
    "operations": measure_operations,
    "standings": measure_standings,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--base-port", default="17000")
    options = parser.parse_args()
    for scenario in options.scenarios:
        with tempfile.TemporaryDirectory() as directory:
            schema_path, replica = (
                Path(directory, "schema.toml"),
                Replica(options.binary, Path(directory, "cluster"), 0),
            )
            schema_path.write_text(SCHEMA)
            settings = ["--regions=eu", "--no-proxy", "--set=limits.shutdown_timeout_ms=1"]
            replica.run_cluster_command(
                "start", f"--schema={schema_path}", f"--base-port={options.base_port}", *settings
            )
            try:
                SCENARIOS[scenario](replica)
            finally:
                replica.run_cluster_command("stop")


if __name__ == "__main__":
    main()

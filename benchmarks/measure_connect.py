#!/usr/bin/env python3
"""Measures how fast `latchdb-connect` drains a queue or a feed, and verifies the result. It needs scripts/setup-python.

Each message gives a win and a best score. Only the connector is pinned, to --cores.
"""

from __future__ import annotations

import argparse
import contextlib
import importlib
import json
import os
import random
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psycopg

import latchdb
from latchdb.testing import start_cluster

REPOSITORY = Path(__file__).resolve().parents[1]
sys.path += [str(REPOSITORY / "examples/connect"), str(REPOSITORY / "tests/connect")]
servers, local_servers, example = map(importlib.import_module, ["servers", "local_servers", "queue_to_ledger"])

UPDATES = """updates = [
  { key = "wins:{winner}", event_id = "{match_id}" },
  { key = "best:{winner}", value = "{match_index}" },
]"""
SCHEMA = """[keyspaces]
wins = { type = "tally", progress_cap = 1000000000, triggers.prize = { at_least = 100, groups = ["payer"] } }
best.type = "max"
verdicts.type = "slots(1)"
"""
SLOW_TABLE = """
CREATE TABLE prizes (event_id text PRIMARY KEY, trigger text, key text, body jsonb, created_at timestamptz DEFAULT now());
CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep({seconds}); RETURN NULL; END';
CREATE TRIGGER wait AFTER INSERT ON prizes FOR EACH STATEMENT EXECUTE FUNCTION wait();
"""


def time_connector(
    directory: Path, addresses: list[str], config: str, metric: tuple[str, str], arguments: argparse.Namespace
) -> None:
    """Prints the rate from the first item to the last, which excludes joining a group and the election."""
    own_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, arguments.cores)
    with servers.Connector(directory, addresses, config) as connector:
        os.sched_setaffinity(0, own_cores)
        first_count = local_servers.wait_until(lambda: connector.get_metric(*metric), "the connector starts")
        start_time = time.monotonic()
        local_servers.wait_until(lambda: connector.get_metric(*metric) >= arguments.count, "it finishes", 600)
        rate = (arguments.count - first_count) / (time.monotonic() - start_time)
        process = Path(f"/proc/{connector.process.pid}")
        cpu_seconds = read_cpu_seconds(connector.process.pid)
        peak_kib = int((process / "status").read_text().partition("VmHWM:")[2].split()[0])
        time.sleep(1)
    print(f"RESULT {rate:,.0f}/s, {cpu_seconds / arguments.count * 1e6:.1f} us of CPU each, {peak_kib >> 10} MiB")


def read_cpu_seconds(process_id: int) -> float:
    return sum(map(int, Path(f"/proc/{process_id}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def measure_idle_triggers(stack: contextlib.ExitStack, directory: Path, trigger_count: int) -> None:
    """Prints the CPU of two instances of a sink for `trigger_count` races, and the latency of the first prize of a race."""
    table = "keyspaces.cup_N = { type = 'tally', triggers.cup_N = { at_least = 1, first = 3, groups = ['payer'] } }\n"
    (directory / "schema.toml").write_text("".join(table.replace("N", str(index)) for index in range(trigger_count)))
    addresses = stack.enter_context(start_cluster(directory / "schema.toml", arguments=["--no-proxy"])).list_addresses()
    client, webhook = stack.enter_context(latchdb.Client(addresses)), stack.enter_context(servers.WebhookServer())
    config = f'[sinks.payout]\ntrigger = "cup_*"\ngroup = "payer"\nwebhook.url = "{webhook.url}"'
    process_ids = [stack.enter_context(servers.Connector(directory, addresses, config)).process.pid for _ in range(2)]
    time.sleep(10)
    start_seconds = sum(map(read_cpu_seconds, process_ids))
    time.sleep(10)
    core_count = (sum(map(read_cpu_seconds, process_ids)) - start_seconds) / 10
    call_times: list[float] = []
    latencies_ms: list[float] = []

    def record_call(event: object) -> int:
        call_times.append(time.monotonic())
        return 200

    webhook.select_status = record_call
    for index in range(min(trigger_count, 50)):
        start_time = time.monotonic()
        client.submit_updates([latchdb.Tally(f"cup_{index}:ada", "match")])
        local_servers.wait_until(lambda: len(call_times) > len(latencies_ms), "the prize arrives")
        latencies_ms.append(1000 * (call_times[index] - start_time))
        time.sleep(random.random() / 10)
    median_ms = statistics.median(latencies_ms)
    print(f"RESULT {core_count:.3f} idle cores; a prize takes {median_ms:.0f} ms, at most {max(latencies_ms):.0f}")


def run_benchmark(stack: contextlib.ExitStack, arguments: argparse.Namespace) -> None:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    if arguments.direction == "idle":
        measure_idle_triggers(stack, directory, arguments.count)
        return
    (directory / "schema.toml").write_text(SCHEMA)
    addresses = stack.enter_context(start_cluster(directory / "schema.toml", arguments=["--no-proxy"])).list_addresses()
    client = stack.enter_context(latchdb.Client(addresses))
    if arguments.system == "nats":
        broker = servers.NatsBroker(
            stack.enter_context(local_servers.start_nats(directory, local_servers.reserve_port()))
        )
    elif arguments.system == "kafka":
        broker = servers.KafkaBroker(arguments.kafka_address)

    if arguments.direction == "source":
        generator = random.Random()
        winners = [f"player-{int(1e6 ** generator.random())}" for _ in range(arguments.count)]
        payloads = [example.encode_result(number, winner) for number, winner in enumerate(winners)]
        for start in range(0, len(payloads), 50_000):
            broker.publish_payloads(payloads[start : start + 50_000])
        config = f"[sources.matches]\n{broker.source}\n{UPDATES}"
        time_connector(directory, addresses, config, ("messages_total", "applied"), arguments)
        win_counts = Counter(winners)
        for player in set(generator.choices(winners, k=3000)):
            assert client.get_progress(f"wins:{player}") == win_counts[player], player
        return

    for start in range(0, arguments.count, 10_000):
        indexes = range(start, min(start + 10_000, arguments.count))
        client.submit_updates(latchdb.Tally(f"wins:{index}", "total", 100) for index in indexes)
    if arguments.system == "postgres":
        url = stack.enter_context(local_servers.start_postgres(local_servers.reserve_port()))
        if arguments.commit_ms:
            # Unlike `commit_delay`, this delays each transaction by itself, as the wait for a standby does.
            with psycopg.connect(url) as connection:
                connection.execute(SLOW_TABLE.format(seconds=arguments.commit_ms / 1000))
        destination = f'postgres = {{ url = {json.dumps(url)}, table = "prizes" }}'
    elif arguments.system == "webhook":
        destination = f"webhook.url = {json.dumps(stack.enter_context(servers.WebhookServer()).url)}"
    else:
        destination = broker.sink
    verdict = 'verdict.keyspace = "verdicts"' if arguments.verdicts else ""
    config = f'[sinks.payout]\ntrigger = "prize"\ngroup = "payer"\n{destination}\n{verdict}'
    time_connector(directory, addresses, config, ("events_total", "delivered"), arguments)
    assert not client.create_feed_consumer("prize", "payer").receive_events()
    if arguments.system == "postgres":
        assert example.query_rows(url, "SELECT count(DISTINCT key), count(*) FROM prizes") == [(arguments.count,) * 2]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("direction", choices=["source", "sink", "idle"], help="idle has --count triggers and a webhook")
    parser.add_argument("system", choices=["nats", "kafka", "postgres", "webhook"])
    parser.add_argument("--count", type=int, default=1_000_000, help="the Kafka mock keeps 20 MB after compression")
    parser.add_argument("--cores", type=int, nargs="+", default=[0, 1])
    parser.add_argument(
        "--kafka-address", help="a broker with the empty topics matches and events, instead of the mock"
    )
    parser.add_argument("--commit-ms", type=float, default=0, help="the delay of each transaction of PostgreSQL")
    parser.add_argument("--verdicts", action="store_true")
    options = parser.parse_args()
    if options.direction == "source" and options.system not in ["nats", "kafka"]:
        parser.error("a source is nats or kafka")
    with contextlib.ExitStack() as exit_stack:
        run_benchmark(exit_stack, options)

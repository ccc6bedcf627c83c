#!/usr/bin/env python3
"""Measures how fast `latchdb-connect` drains a queue or a feed, and verifies the result. It needs scripts/setup-python.

Each message gives a win and a result, as in docs/connectors.md. Only the connector is pinned, to --cores.
"""

from __future__ import annotations

import argparse
import contextlib
import importlib
import json
import os
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import latchdb
from latchdb.testing import start_cluster

REPOSITORY = Path(__file__).resolve().parents[1]
sys.path += [str(REPOSITORY / "examples/connect"), str(REPOSITORY / "tests/connect")]
servers, local_servers, example = map(importlib.import_module, ["servers", "local_servers", "queue_to_ledger"])

UPDATES = """updates = [
  { key = "wins:{winner}", event_id = "{match_id}" },
  { key = "rounds:{round}", index = "{match_index}", value = "{winner}" },
]"""
SCHEMA = """[keyspaces]
wins = { type = "tally", progress_cap = 1000000000, triggers.prize = { at_least = 100, groups = ["payer"] } }
rounds.type = "slots(64)"
verdicts.type = "slots(1)"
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
        cpu_seconds = sum(map(int, (process / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
        peak_kib = int((process / "status").read_text().partition("VmHWM:")[2].split()[0])
        time.sleep(1)
    print(f"RESULT {rate:,.0f}/s, {cpu_seconds / arguments.count * 1e6:.1f} us of CPU each, {peak_kib >> 10} MiB")


def run_benchmark(stack: contextlib.ExitStack, arguments: argparse.Namespace) -> None:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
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
        destination = f'postgres = {{ url = {json.dumps(url)}, table = "prizes" }}'
    elif arguments.system == "webhook":
        destination = f"webhook.url = {json.dumps(stack.enter_context(servers.WebhookServer()).url)}"
    else:
        destination = broker.sink
    verdict = 'verdict.keyspace = "verdicts"' if arguments.verdicts else ""
    config = f'[sinks.payout]\ntrigger = "prize"\ngroup = "payer"\n{destination}\n{verdict}'
    time_connector(directory, addresses, config, ("events_total", "delivered"), arguments)
    assert not client.create_feed_consumer("prize", "payer").receive_events()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("direction", choices=["source", "sink"])
    parser.add_argument("system", choices=["nats", "kafka", "postgres", "webhook"])
    parser.add_argument("--count", type=int, default=1_000_000, help="the Kafka mock keeps 20 MB after compression")
    parser.add_argument("--cores", type=int, nargs="+", default=[0, 1])
    parser.add_argument(
        "--kafka-address", help="a broker with the empty topics matches and events, instead of the mock"
    )
    parser.add_argument("--verdicts", action="store_true")
    options = parser.parse_args()
    if options.direction == "source" and options.system not in ["nats", "kafka"]:
        parser.error("a source is nats or kafka")
    with contextlib.ExitStack() as exit_stack:
        run_benchmark(exit_stack, options)

"""Sends match results through NATS, latchdb and two connectors into a PostgreSQL ledger, and checks that ledger."""

from __future__ import annotations

import asyncio
import contextlib
import json
import os
import random
import sys
import tempfile
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import nats
import psycopg
from local_servers import reserve_port, run_process, start_nats, start_postgres, wait_until

import latchdb
from latchdb.testing import start_cluster

DIRECTORY = Path(__file__).parent
PLAYERS = ["ada", "bjørn", "chen", "dara", "eve", "femi", "gita", "hugo"]
CHEATER = "ada"
ROUND_COUNT = 16
MATCHES_PER_ROUND = 64
PRIZE_WIN_COUNT = 100


def encode_result(number: int, winner: str) -> bytes:
    round_number, match_index = divmod(number, MATCHES_PER_ROUND)
    result = {"match_id": f"match-{number}", "round": round_number, "match_index": match_index, "winner": winner}
    return json.dumps(result).encode()


async def publish_messages(url: str, payloads: Sequence[bytes]) -> None:
    async with await nats.connect(url) as connection:
        jetstream = connection.jetstream()
        await jetstream.add_stream(name="MATCHES", subjects=["matches"])
        for payload in payloads:
            await jetstream.publish("matches", payload)


async def read_dead_letter_reason(url: str) -> str:
    async with await nats.connect(url) as connection:
        subscription = await connection.jetstream().subscribe("invalid.matches")
        return ((await subscription.next_msg(timeout=60)).headers or {})["Latchdb-Reason"]


def query_rows(url: str, query: str) -> list[tuple[Any, ...]]:
    """A table that the connector has not created yet has no rows."""
    with contextlib.suppress(psycopg.errors.UndefinedTable), psycopg.connect(url) as connection:
        return connection.execute(query).fetchall()
    return []


def write_config(path: Path, addresses: list[str], nats_url: str, postgres_url: str) -> None:
    text = (DIRECTORY / "connect.toml").read_text().replace('["127.0.0.1:7400"]', json.dumps(addresses))
    text = text.replace("nats://127.0.0.1:4222", nats_url)
    path.write_text(text.replace("postgresql://postgres@127.0.0.1:5432/postgres", postgres_url))


def run_example(stack: contextlib.ExitStack) -> None:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    nats_url = stack.enter_context(start_nats(directory, reserve_port()))
    postgres_url = stack.enter_context(start_postgres(reserve_port()))
    addresses = stack.enter_context(start_cluster(DIRECTORY / "schema.toml")).list_addresses()
    client = stack.enter_context(latchdb.Client(addresses))
    client.raise_max(f"bans:{CHEATER}", 1)

    weights = range(len(PLAYERS), 0, -1)
    winners = random.Random(1).choices(PLAYERS, weights, k=ROUND_COUNT * MATCHES_PER_ROUND)
    payloads = [encode_result(number, winner) for number, winner in enumerate(winners)]
    first_half = payloads[: len(payloads) // 2]
    print(f"Publishing {len(first_half)} results and one without a winner. {CHEATER} is banned.")
    asyncio.run(publish_messages(nats_url, [b'{"match_id": "abandoned"}', *first_half]))
    write_config(directory / "connect.toml", addresses, nats_url, postgres_url)
    command = [os.environ.get("LATCHDB_CONNECT_BINARY", "latchdb-connect"), "--config", str(directory / "connect.toml")]
    first_connector = stack.enter_context(run_process(command))
    wait_until(lambda: query_rows(postgres_url, "SELECT key FROM rounds"), "the ledger has a round")

    print(f"Killing the connector, starting another, and publishing all {len(payloads)} results, half of them again.")
    first_connector.kill()
    stack.enter_context(run_process(command))
    asyncio.run(publish_messages(nats_url, payloads))
    for player, win_count in Counter(winners).items():
        client.check_at_least(f"wins:{player}", win_count, wait_seconds=60)
    wait_until(lambda: not client.create_feed_consumer("prize", "payer").receive_events(), "every prize is handled")
    wait_until(lambda: len(query_rows(postgres_url, "SELECT key FROM rounds")) == ROUND_COUNT, "every round is decided")

    print(f"Dead letter: {asyncio.run(read_dead_letter_reason(nats_url))}")
    paid_players = sorted(key.removeprefix("wins:") for (key,) in query_rows(postgres_url, "SELECT key FROM prizes"))
    outcomes = {key: outcome for key, outcome in query_rows(postgres_url, "SELECT key, body->'outcome' FROM rounds")}
    recorded_winners = [winner for number in range(ROUND_COUNT) for winner in outcomes[f"rounds:{number}"]]
    expected_players = [player for player in PLAYERS if winners.count(player) >= PRIZE_WIN_COUNT and player != CHEATER]
    if paid_players != expected_players or recorded_winners != winners:
        sys.exit(f"The ledger differs from the results: it pays {paid_players}, expected {expected_players}.")
    print(f"The ledger is correct: {len(outcomes)} rounds, and one prize each for {', '.join(paid_players)}.")


if __name__ == "__main__":
    with contextlib.ExitStack() as exit_stack:
        run_example(exit_stack)

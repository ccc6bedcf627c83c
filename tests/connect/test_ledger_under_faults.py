"""From the queue to the ledger under faults: the ledger must equal a calculation from the published matches.

Each match fills one slot of a round, and most players end one win below a threshold or exactly at one. A message that is
lost, or that counts twice, therefore changes the ledger.
"""

import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from local_servers import reserve_port, start_postgres, wait_until
from queue_to_ledger import query_rows
from test_sources import RESULT

THRESHOLDS = {"prize": 2, "veteran": 3}
TRIGGERS = [*THRESHOLDS, "round_decided", "round_conflict"]
PLAYER_COUNT = 900
CHUNK_LENGTH = 20
BLOCKED_INSERTIONS = "FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


def generate_winners():
    winners = [f"player{index}" for index in range(PLAYER_COUNT) for _ in range(1 + index % 3)]
    # The wins of a player are close together, so that prizes fire from the start.
    generator = random.Random(1)
    return [
        winner
        for _, winner in sorted((index + generator.randrange(60), winner) for index, winner in enumerate(winners))
    ]


def build_payloads(winners):
    """Returns the payloads in the order of publication, and the invalid ones among them."""
    generator, ranked_payloads, invalid_payloads = random.Random(2), [], set()
    for index, winner in enumerate(winners):
        match = {"match_id": index, "winner": winner, "round": index // 2, "match_index": index % 2}
        for delay in [0, *generator.sample([1, 50, 1000], generator.randrange(3))]:
            ranked_payloads.append((index + delay, json.dumps(match).encode()))
        if index % 50 == 0:
            # Its win is valid, and must not count.
            payload = json.dumps({**match, "match_id": f"invalid{index}", "match_index": 2}).encode()
            ranked_payloads.append((index, payload))
            invalid_payloads.add(payload)
    return [payload for _, payload in sorted(ranked_payloads)], invalid_payloads


def compute_ledger(winners):
    prizes = [
        (trigger, f"wins:{player}", None)
        for player, win_count in Counter(winners).items()
        for trigger, threshold in THRESHOLDS.items()
        if win_count >= threshold
    ]
    starts = range(0, len(winners), 2)
    return sorted(prizes + [("round_decided", f"rounds:{start // 2}", winners[start : start + 2]) for start in starts])


def publish_in_chunks(broker, payloads, have_faults_ended):
    for start in range(0, len(payloads), CHUNK_LENGTH):
        broker.publish_payloads(payloads[start : start + CHUNK_LENGTH])
        have_faults_ended.wait(0.2)
    while not have_faults_ended.wait(0.2):
        broker.publish_payloads(payloads[-CHUNK_LENGTH:])


def inject_faults(cluster, broker, ledger_url, start_instance):
    connectors = [start_instance("eu"), start_instance("us")]
    wait_until(lambda: query_rows(ledger_url, "SELECT 1 FROM prizes"), "the ledger has a row")

    # Both connectors die with events that are not stored, and with messages that are not applied.
    with psycopg.connect(ledger_url) as transaction:
        transaction.execute("LOCK TABLE prizes")
        wait_until(lambda: query_rows(ledger_url, f"SELECT 1 {BLOCKED_INSERTIONS}"), "an insertion waits for the lock")
        cluster.run_action("kill", "eu", "us")
        wait_until(lambda: broker.count_unacknowledged_messages() >= 5 * CHUNK_LENGTH, "messages wait for the cluster")
        for connector in connectors:
            connector.process.kill()
            connector.process.wait()
        query_rows(ledger_url, f"SELECT pg_terminate_backend(pid, 5000) {BLOCKED_INSERTIONS}")
    cluster.run_action("restart")

    # Each side of the partition has an active instance, so both deliver the events that were pending.
    cluster.run_action("partition", "eu", "us")
    connectors = [start_instance("eu"), start_instance("us")]
    for metric, result in [("events_total", "delivered"), ("messages_total", "applied")]:
        wait_until(lambda: all(entry.get_metric(metric, result) for entry in connectors), f"both sides have {result}")
    cluster.run_action("kill", "eu-1", "us-2")
    time.sleep(2)
    cluster.run_action("heal")
    cluster.run_action("restart", "eu-1", "us-2")
    return connectors


def fetch_statuses(cluster):
    outputs = (cluster.run_command("status", "--json", "--address", address) for address in cluster.list_addresses())
    return list(map(json.loads, outputs))


def has_pending_work(statuses):
    return any(
        status["closed_key_count"] or any(feed["event_count"] for feed in status["feed_backlogs"])
        for status in statuses
    )


def is_quiescent(cluster):
    statuses = fetch_statuses(cluster)
    return len({status["digest"] for status in statuses}) == 1 and not has_pending_work(statuses)


@pytest.mark.parametrize("cluster", [["eu", "us"]], indirect=True)
def test_ledger_equals_the_calculation_after_faults(cluster, client, broker, start_connector):
    winners = generate_winners()
    (payloads, invalid_payloads), expected_rows = build_payloads(winners), compute_ledger(winners)
    with start_postgres(reserve_port()) as ledger_url, ThreadPoolExecutor() as pool:
        config = f"[sources.matches]\n{broker.source}\nupdates = [{RESULT}]\n"
        for trigger in TRIGGERS:
            config += f'[sinks.{trigger}]\ntrigger = "{trigger}"\ngroup = "payer"\n'
            config += f'postgres = {{ url = "{ledger_url}", table = "prizes" }}\n'
        have_faults_ended = threading.Event()
        publication = pool.submit(publish_in_chunks, broker, payloads, have_faults_ended)
        try:
            connectors = inject_faults(cluster, broker, ledger_url, lambda region: start_connector(config, region))
        finally:
            have_faults_ended.set()
        publication.result()

        wait_until(lambda: broker.count_unacknowledged_messages() == 0, "every message is acknowledged")
        wait_until(lambda: len(query_rows(ledger_url, "SELECT 1 FROM prizes")) >= len(expected_rows), "the rows exist")
        wait_until(lambda: not has_pending_work(fetch_statuses(cluster)), "every event is acknowledged")
        # Their heartbeats would change the digests between the requests to two replicas.
        for connector in connectors:
            connector.process.kill()
        wait_until(lambda: is_quiescent(cluster), "the replicas are equal, and every event is acknowledged")
        rows = query_rows(ledger_url, "SELECT trigger, key, body->'outcome' FROM prizes")

    assert sorted(rows) == expected_rows
    assert {message.payload for message in broker.read_messages("invalid")} == invalid_payloads
    win_counts = Counter(winners)
    assert {player: client.get_progress(f"wins:{player}") for player in win_counts} == win_counts

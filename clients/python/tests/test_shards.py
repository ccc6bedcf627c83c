"""Both clients on a cluster of three shards, of which they are given one replica."""

from __future__ import annotations

import contextlib
import itertools
import threading
from collections.abc import Iterator

import pytest
from support import SCHEMA_FILE, ClientFactory, seal_and_read, wait_until

import latchdb
from latchdb import NEVER, NOT_YET_KNOWN, YES, AllOf, AnyOf, AtLeast
from latchdb._core.session import SessionToken, parse_token
from latchdb._core.shard_map import compute_slot
from latchdb.testing import LocalCluster, start_cluster

SHARD_COUNT = 3


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with start_cluster(SCHEMA_FILE, ["eu"], arguments=["--shards", str(SHARD_COUNT)]) as started_cluster:
        yield started_cluster


@pytest.fixture
def client(cluster: LocalCluster, create_client: ClientFactory) -> latchdb.Client:
    return create_client(cluster.list_addresses()[0])


def build_keys(client: latchdb.Client, prefix: str) -> list[str]:
    """Returns one key of each shard."""
    candidates = (f"{prefix}-{number}" for number in itertools.count())
    return [next(key for key in candidates if client.find_shard(key) == index) for index in range(SHARD_COUNT)]


def receive_keys(consumer: latchdb.FeedConsumer, count: int) -> list[str]:
    keys: list[str] = []

    def receive_page() -> bool:
        with contextlib.suppress(latchdb.RefusedError):
            events = consumer.receive_events(wait_seconds=1)
            consumer.acknowledge_events(events)
            keys.extend(event.key.decode() for event in events)
        return len(keys) >= count

    wait_until(receive_page, f"{count} events have arrived")
    return sorted(keys)


def test_slots_are_those_of_redis_cluster() -> None:
    assert compute_slot(b"123456789") == 0x31C3
    assert compute_slot(b"wins:{foo}{bar}") == compute_slot(b"}{foo}") == compute_slot(b"foo") == 12182
    assert compute_slot(b"foo{}{bar}") == 8363


def test_batch_reports_failures_by_the_index_of_the_caller(client: latchdb.Client, name: str) -> None:
    keys = build_keys(client, f"shots:{name}")
    client.seal_key(keys[1])
    with pytest.raises(latchdb.BatchError) as raised:
        client.submit_updates(latchdb.Increment(key, amount) for amount, key in enumerate(keys * 2, 1))
    failures = {index: type(error) for index, error in raised.value.failures.items()}
    assert failures == {1: latchdb.SealedError, 4: latchdb.SealedError}
    assert [seal_and_read(client, key) for key in keys] == [5, 0, 9]
    assert client.submit_queries(map(latchdb.Final, keys[::-1])) == [latchdb.Sealed(value) for value in (9, 0, 5)]


def test_session_has_a_part_for_each_shard_that_it_has_used(client: latchdb.Client, name: str) -> None:
    keys = build_keys(client, f"wins:{name}")
    for part_count, key in enumerate(keys, 1):
        client.tally_event(key, "match")
        assert len(parse_token(client.export_session())) == part_count
    session = client.create_session(client.export_session())
    assert session.export_session() == client.export_session()
    assert session.submit_queries(AtLeast(key, 1) for key in keys) == [YES] * SHARD_COUNT
    with pytest.raises(latchdb.InvalidRequestError, match="cluster"):
        client.join_session(SessionToken(1, 0, 1, {}).format_text())


def test_conditions_combine_the_answers_of_several_shards(client: latchdb.Client, name: str) -> None:
    keys = build_keys(client, f"shots:{name}")
    met, impossible, pending = (AtLeast(key, 1) for key in keys)
    client.increment_counter(keys[0])
    seal_and_read(client, keys[1])
    expected = {
        AllOf(met, pending): NOT_YET_KNOWN,
        AllOf(met, impossible, pending): NEVER,
        AnyOf(impossible, pending): NOT_YET_KNOWN,
        AnyOf(pending, met): YES,
        AnyOf(impossible, AllOf(impossible, met)): NEVER,
        AllOf(met, AnyOf(pending, met)): YES,
    }
    assert client.submit_queries(expected) == list(expected.values())
    timer = threading.Timer(1.2, client.create_session().increment_counter, [keys[2]])
    timer.start()
    assert client.submit_query(AnyOf(AtLeast(keys[0], 2), pending), wait_seconds=3600) is YES
    timer.join()


def test_writer_belongs_to_the_shard_of_its_key(client: latchdb.Client, name: str) -> None:
    with pytest.raises(latchdb.InvalidRequestError, match="3 shards"):
        client.create_writer()
    for key in build_keys(client, f"shots:{name}"):
        client.submit_updates([latchdb.Increment(key, dot=latchdb.Dot(client.create_writer(key), 1))] * 2)
        assert seal_and_read(client, key) == 1


def test_consumers_divide_the_events_of_all_shards(client: latchdb.Client, name: str) -> None:
    keys = sorted(f"wins:{name}-{number}" for number in range(100))
    client.submit_updates(latchdb.Tally(key, "match", 100) for key in keys)
    part = client.create_feed_consumer("prize", "payer", shard_index=4, shard_count=6).receive_events()
    assert part == client.submit_query(latchdb.Feed("prize", "payer", shard_index=4, shard_count=6)).events != []
    received_keys = []
    for index in range(2):
        consumer = client.create_feed_consumer("prize", "payer", shard_index=index, shard_count=2, count=7)
        events = list(itertools.chain.from_iterable(iter(consumer.receive_events, [])))
        assert {client.find_shard(event.key) for event in events} == set(range(SHARD_COUNT))
        received_keys += [event.key.decode() for event in events]
    assert sorted(received_keys) == keys == receive_keys(client.create_feed_consumer("prize", "payer"), len(keys))


def test_failed_shard_affects_only_its_keys(cluster: LocalCluster, create_client: ClientFactory, name: str) -> None:
    client = create_client(cluster.list_addresses(), latchdb.ClientOptions(request_timeout_seconds=3))
    cluster.run_action("kill", "shard-0")
    try:
        keys = build_keys(client, f"wins:{name}")
        with pytest.raises(latchdb.BatchError) as raised:
            client.submit_updates(latchdb.Tally(key, "match", 100) for key in keys)
        assert {index: type(error) for index, error in raised.value.failures.items()} == {0: latchdb.RefusedError}
        assert client.submit_query(AnyOf(*(AtLeast(key, 100) for key in keys))) is YES
        consumer = client.create_feed_consumer("prize", "payer")
        assert receive_keys(consumer, 2) == sorted(keys[1:])
        with pytest.raises(latchdb.RefusedError):
            consumer.receive_events()
    finally:
        cluster.run_action("restart", "shard-0")
    create_client(cluster.list_addresses()).tally_event(keys[0], "match", 100)
    assert receive_keys(consumer, 1) == keys[:1]

"""Batches, waiting, paging and feeds on a healthy cluster. The conformance suite covers each single command."""

from __future__ import annotations

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import FAULT_OPTIONS, SINGLE_ATTEMPT_OPTIONS, WAIT_SECONDS, ClientFactory, seal_and_read, wait_until

import latchdb
from latchdb.testing import DroppingProxy, LocalCluster


def test_redelivered_wins_fire_the_prize_only_at_the_hundredth(
    cluster: LocalCluster, create_client: ClientFactory, name: str
) -> None:
    eu_client, us_client = (create_client(cluster.list_addresses(region)) for region in ("eu", "us"))
    wins = [latchdb.Tally(f"wins:{name}", f"match-{index}") for index in range(100)]
    eu_client.submit_updates(wins[:99])
    us_client.submit_updates(wins[:99])
    us_client.join_session(eu_client.export_session())
    assert us_client.check_at_least(f"wins:{name}", 100) == latchdb.NOT_YET_KNOWN
    assert us_client.get_progress(f"wins:{name}") == 99
    eu_client.submit_update(wins[99])
    assert us_client.check_at_least(f"wins:{name}", 100, wait_seconds=WAIT_SECONDS) == latchdb.YES


def test_batch_beyond_the_request_limits_is_split(client: latchdb.Client, name: str) -> None:
    client.submit_updates(latchdb.Increment(f"hits:{name}{index % 7}") for index in range(70_000))
    assert (
        client.submit_queries(latchdb.Progress(f"hits:{name}{index % 7}") for index in range(70_000))
        == [10_000] * 70_000
    )
    client.submit_updates(latchdb.Fill(f"rounds:{name}{index}", 0, bytes(64 << 10)) for index in range(80))
    assert client.get_filled_slots(f"rounds:{name}79") == [0]


def test_batch_reports_each_failure_and_applies_the_rest(client: latchdb.Client, name: str) -> None:
    increment = latchdb.Increment(f"hits:{name}")
    with pytest.raises(latchdb.BatchError) as raised:
        client.submit_updates([increment, latchdb.Increment(f"wins:{name}"), increment, latchdb.Seal("absent:key")])
    failure_types = {index: type(error) for index, error in raised.value.failures.items()}
    assert failure_types == {1: latchdb.WrongTypeError, 3: latchdb.InvalidRequestError}
    assert raised.value.list_retries() == []
    assert client.get_progress(f"hits:{name}") == 2


def test_dot_of_a_refused_increment_is_reused_safely(client: latchdb.Client, name: str) -> None:
    assert seal_and_read(client, f"shots:{name}") == 0
    with pytest.raises(latchdb.SealedError):
        client.increment_counter(f"shots:{name}")
    client.increment_counter(f"shots:{name}-open", 5)
    assert seal_and_read(client, f"shots:{name}-open") == 5


def test_increment_outside_the_home_region_is_forwarded(
    cluster: LocalCluster, create_client: ClientFactory, name: str
) -> None:
    us_client = create_client(cluster.list_addresses("us"))
    us_client.submit_updates([latchdb.Increment(f"shots_eu:{name}", 3), latchdb.Increment(f"shots:{name}", 4)])
    assert [seal_and_read(us_client, f"{keyspace}:{name}") for keyspace in ("shots_eu", "shots")] == [3, 4]


def test_final_value_is_assembled_from_pages_in_rank_order(client: latchdb.Client, name: str) -> None:
    members = [b"player-%04d" % index for index in range(2500)]
    client.submit_updates(latchdb.Max(f"board:{name}", score, at=member) for score, member in enumerate(members))
    client.submit_updates(latchdb.Add(f"badges:{name}", member) for member in members)
    board = seal_and_read(client, f"board:{name}")
    assert isinstance(board, dict)
    assert list(board.items()) == [(member, score) for score, member in reversed(list(enumerate(members)))]
    assert seal_and_read(client, f"badges:{name}") == members
    assert client.get_final_page(f"badges:{name}", 2497, 2) == latchdb.Page(members[2497:2499], 2499)
    assert client.get_final_page(f"badges:{name}", 2499, 2) == latchdb.Page(members[2499:], None)


def test_waiting_query_outlasts_the_silence_timeout(
    cluster: LocalCluster, create_client: ClientFactory, name: str
) -> None:
    client = create_client(cluster.list_addresses("eu-1"), SINGLE_ATTEMPT_OPTIONS)
    wait_seconds = SINGLE_ATTEMPT_OPTIONS.silence_timeout_seconds + 0.5
    assert client.check_at_least(f"wins:{name}", 1, wait_seconds=wait_seconds) == latchdb.NOT_YET_KNOWN


def test_feed_shards_deliver_each_event_until_it_is_acknowledged(client: latchdb.Client, name: str) -> None:
    def drain_feed(consumer: latchdb.FeedConsumer) -> list[latchdb.FeedEvent]:
        return [event for events in iter(consumer.receive_events, []) for event in events if name.encode() in event.key]

    keys = [f"wins:{name}{index}".encode() for index in range(20)]
    client.submit_updates(latchdb.Tally(key, "baseline", 100) for key in keys)
    consumers = [client.create_feed_consumer("prize", "payer", shard_index=i, shard_count=2, count=3) for i in (0, 1)]
    events = [drain_feed(consumer) for consumer in consumers]
    assert sorted(event.key for event in events[0] + events[1]) == sorted(keys)
    consumers[0].acknowledge_events(events[0])
    for consumer in consumers:
        consumer.reset_cursor()
    assert [drain_feed(consumer) for consumer in consumers] == [[], events[1]]


def test_threads_share_one_client(client: latchdb.Client, name: str) -> None:
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(client.increment_counter, [f"hits:{name}"] * 400))
    assert client.get_progress(f"hits:{name}") == 400


def test_closed_client_rejects_calls(client: latchdb.Client) -> None:
    client.close()
    with pytest.raises(RuntimeError, match="closed"):
        client.increment_counter("hits:closed")


def test_update_in_flight_at_close_is_unknown_and_has_a_retry(cluster: LocalCluster, name: str) -> None:
    async def close_during_increment(proxy: DroppingProxy) -> None:
        client = latchdb.AsyncClient(proxy.address, FAULT_OPTIONS)
        proxy.drop_replies(name.encode(), count=FAULT_OPTIONS.max_retry_count)
        increment = asyncio.create_task(client.increment_counter(f"shots:{name}", 5))
        await asyncio.to_thread(wait_until, lambda: proxy.dropped_reply_count > 0, "the increment is executed")
        await client.close()
        await increment

    with (
        DroppingProxy(cluster.list_addresses("eu-1")[0]) as proxy,
        pytest.raises(latchdb.UnknownOutcomeError) as raised,
    ):
        asyncio.run(close_during_increment(proxy))
    assert raised.value.retry is not None
    with latchdb.Client(cluster.list_addresses("eu"), FAULT_OPTIONS) as client:
        client.submit_update(raised.value.retry)
        assert seal_and_read(client, f"shots:{name}") == 5


def test_concurrent_updates_to_different_keyspaces_use_separate_requests(cluster: LocalCluster, name: str) -> None:
    async def run_test(proxy: DroppingProxy) -> None:
        async with latchdb.AsyncClient(proxy.address, FAULT_OPTIONS) as client:
            await asyncio.gather(
                client.tally_event(f"wins:{name}", "match-1"),
                client.add_member(f"badges:{name}", "gold"),
                client.tally_event(f"wins:{name}", "match-2"),
            )

    with DroppingProxy(cluster.list_addresses("eu-1")[0]) as proxy:
        asyncio.run(run_test(proxy))
        assert proxy.count_requests(b"BATCH") == 2


def test_concurrent_tasks_share_one_request_and_fail_separately(cluster: LocalCluster, name: str) -> None:
    async def run_test(proxy: DroppingProxy) -> None:
        async with latchdb.AsyncClient(proxy.address, FAULT_OPTIONS) as client:
            calls = [client.increment_counter(f"hits:{name}") for _ in range(1000)]
            results = await asyncio.gather(
                client.raise_max(f"hits:{name}", 1), client.tally_event("wins:a", ""), *calls, return_exceptions=True
            )
            assert [type(result) for result in results[:2]] == [latchdb.WrongTypeError, latchdb.InvalidRequestError]
            assert results[2:] == [None] * 1000
            assert proxy.count_requests(b"BATCH") == 2, "expected one request for a writer, and one for the updates"
            assert await client.get_progress(f"hits:{name}") == 1000

    with DroppingProxy(cluster.list_addresses("eu-1")[0]) as proxy:
        asyncio.run(run_test(proxy))


def test_ruling_shares_no_request_with_a_concurrent_fill(cluster: LocalCluster, name: str) -> None:
    async def run_test(proxy: DroppingProxy) -> None:
        async with latchdb.AsyncClient(proxy.address, FAULT_OPTIONS) as client:
            key = f"rounds:{name}"
            await client.fill_slot(key, 0, "bob")
            await client.submit_updates([latchdb.Fill(key, index, "ada") for index in range(4)])
            assert await client.get_final(key, wait_seconds=WAIT_SECONDS) == latchdb.CONFLICT
            await asyncio.gather(client.submit_ruling(key, {0: "forfeit"}), client.fill_slot(f"{key}/2", 0, "forfeit"))
            assert proxy.count_requests(b"forfeit") >= 2

    with DroppingProxy(cluster.list_addresses("eu-1")[0]) as proxy:
        asyncio.run(run_test(proxy))


def test_waiting_and_cancelled_queries_do_not_block_a_connection(cluster: LocalCluster, name: str) -> None:
    async def run_test() -> None:
        async with latchdb.AsyncClient(cluster.list_addresses("eu-1"), FAULT_OPTIONS) as client:
            waiters = [
                asyncio.create_task(client.check_at_least(f"hits:{name}", bound, wait_seconds=WAIT_SECONDS))
                for bound in range(1, 501)
            ]
            assert await client.get_progress(f"hits:{name}") == 0
            assert await client.get_progress(f"hits:{name}") == 0
            for waiter in waiters[:250]:
                waiter.cancel()
            await client.increment_counter(f"hits:{name}", 500)
            assert await asyncio.gather(*waiters[250:]) == [latchdb.YES] * 250

    asyncio.run(run_test())


def test_small_query_overtakes_large_pages(cluster: LocalCluster, name: str) -> None:
    async def run_test() -> None:
        key = f"badges:{name}"
        async with latchdb.AsyncClient(cluster.list_addresses("eu-1"), FAULT_OPTIONS) as client:
            await client.submit_updates(latchdb.Add(key, str(index)) for index in range(10_000))
            await client.seal_key(key)
            await client.get_final_page(key, wait_seconds=WAIT_SECONDS)
            pages = [asyncio.create_task(client.get_final_page(key, count=10_000)) for _ in range(200)]
            assert await asyncio.create_task(client.check_contains(key, "0")) == latchdb.YES
            assert not pages[-1].done()
        await asyncio.gather(*pages, return_exceptions=True)

    asyncio.run(run_test())


def test_client_works_after_all_other_tasks_are_cancelled(cluster: LocalCluster, name: str) -> None:
    async def run_test() -> None:
        async with latchdb.AsyncClient(cluster.list_addresses("eu"), FAULT_OPTIONS) as client:
            for step_count in range(1, 6):
                update = asyncio.create_task(client.tally_event(f"wins:{name}", "match-1"))
                for _ in range(step_count):
                    await asyncio.sleep(0)
                for task in asyncio.all_tasks() - {asyncio.current_task()}:
                    task.cancel()
                await asyncio.wait([update])
                await asyncio.wait_for(client.tally_event(f"wins:{name}", "match-1"), WAIT_SECONDS)
            assert await client.get_progress(f"wins:{name}") == 1

    asyncio.run(run_test())


def test_sessions_share_one_writer(cluster: LocalCluster, create_client: ClientFactory, name: str) -> None:
    [address] = cluster.list_addresses("eu-1")

    def get_writer_count() -> int:
        return int(json.loads(cluster.run_command("status", "--address", address, "--json"))["writer_count"])

    client = create_client(address)
    client.increment_counter(f"hits:{name}")
    writer_count = get_writer_count()
    for _ in range(5):
        client.create_session().increment_counter(f"hits:{name}")
    assert get_writer_count() == writer_count


def test_reached_members_span_pages(client: latchdb.Client) -> None:
    client.submit_updates(latchdb.Max("standings:a", score, at=f"{score:04}") for score in range(2500))
    expected = [(b"%04d" % score, min(score, 2000)) for score in range(100, 2500)]
    assert list(client.get_reached_members("standings:a", 100).items()) == expected

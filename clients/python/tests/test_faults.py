"""Retries, failover and sessions while connections, replicas and the network fail."""

from __future__ import annotations

import contextlib
import dataclasses
import pickle
import select
import socket
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import FAULT_OPTIONS, SINGLE_ATTEMPT_OPTIONS, WAIT_SECONDS, ClientFactory, seal_and_read, wait_until

import latchdb
from latchdb.testing import DroppingProxy, LocalCluster


@pytest.fixture
def proxy(cluster: LocalCluster) -> Iterator[DroppingProxy]:
    with DroppingProxy(cluster.list_addresses("eu-1")[0]) as started_proxy:
        yield started_proxy


def lose_increment_reply(client: latchdb.Client, proxy: DroppingProxy, key: str) -> latchdb.Retry:
    proxy.drop_replies(key.encode())
    with pytest.raises(latchdb.UnknownOutcomeError) as raised:
        client.increment_counter(key, 5)
    assert raised.value.retry is not None
    return raised.value.retry


def test_increment_counts_once_after_lost_replies(
    create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    client = create_client(proxy.address)
    proxy.drop_replies(name.encode(), count=3)
    client.increment_counter(f"shots:{name}", 5)
    assert proxy.dropped_reply_count == 3
    assert seal_and_read(client, f"shots:{name}") == 5


def test_unknown_increment_is_not_retried_in_another_region(
    cluster: LocalCluster, create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    client = create_client([proxy.address, *cluster.list_addresses("us")])
    proxy.drop_replies(name.encode(), count=2)
    client.increment_counter(f"shots:{name}", 5)
    assert proxy.dropped_reply_count == 2
    assert seal_and_read(client, f"shots:{name}") == 5


def test_retry_counts_once_in_another_client(
    cluster: LocalCluster, create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    retry = lose_increment_reply(create_client(proxy.address, SINGLE_ATTEMPT_OPTIONS), proxy, f"shots:{name}")
    other_client = create_client(cluster.list_addresses("us", "eu-2"))
    other_client.submit_update(pickle.loads(pickle.dumps(retry)))
    assert seal_and_read(other_client, f"shots:{name}") == 5


def test_dot_of_an_unknown_increment_is_not_reused(
    create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    client = create_client(proxy.address, SINGLE_ATTEMPT_OPTIONS)
    retry = lose_increment_reply(client, proxy, f"shots:{name}")
    client.increment_counter(f"shots:{name}", 100)
    client.submit_update(retry)
    assert seal_and_read(client, f"shots:{name}") == 105


def test_dot_of_a_refused_increment_is_not_reused(
    create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    client = create_client(proxy.address, SINGLE_ATTEMPT_OPTIONS)
    seal_and_read(client, f"shots:sealed-{name}")
    with pytest.raises(latchdb.SealedError):
        client.increment_counter(f"shots:sealed-{name}")
    increment = lose_increment_reply(client, proxy, f"shots:{name}").update
    assert isinstance(increment, latchdb.Increment)
    assert increment.dot is not None
    assert increment.dot.sequence == 2


def test_retry_is_acknowledged_after_its_fingerprint_is_forgotten(
    cluster: LocalCluster, create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    retry = lose_increment_reply(create_client(proxy.address, SINGLE_ATTEMPT_OPTIONS), proxy, f"shots:{name}")
    assert isinstance(retry.update, latchdb.Increment)
    assert retry.update.dot is not None
    client, writer = create_client(cluster.list_addresses("eu-1")), retry.update.dot.writer
    dots = [latchdb.Dot(writer, sequence) for sequence in range(2, 20_002)]
    client.submit_updates([latchdb.Increment(f"shots:{name}", dot=dot) for dot in dots])
    client.submit_update(pickle.loads(pickle.dumps(retry)))
    with pytest.raises(latchdb.DuplicateError):
        client.submit_update(retry.update)
    assert seal_and_read(client, f"shots:{name}") == 20_005


def test_retry_that_cannot_be_sent_stays_unknown(
    cluster: LocalCluster, create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    retry = lose_increment_reply(create_client(proxy.address, SINGLE_ATTEMPT_OPTIONS), proxy, f"shots:{name}")
    with pytest.raises(latchdb.BatchError, match="region") as raised:
        create_client(cluster.list_addresses("us")).submit_updates([retry])
    assert raised.value.list_retries() == [retry]


def test_refusal_after_a_lost_reply_stays_unknown(
    create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    client = create_client(proxy.address)
    seal_and_read(client, f"badges:{name}")
    with pytest.raises(latchdb.SealedError):
        client.add_member(f"badges:{name}", "late")
    proxy.drop_replies(name.encode())
    with pytest.raises(latchdb.UnknownOutcomeError, match="then: SEALED") as raised:
        client.add_member(f"badges:{name}", "late")
    assert raised.value.retry is None


def test_losing_ruling_is_refused_after_a_lost_reply(
    create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    client, key = create_client(proxy.address), f"rounds:{name}"
    client.fill_slot(key, 0, "bob")
    client.submit_updates([latchdb.Fill(key, index, "ada") for index in range(4)])
    assert client.get_final(key, wait_seconds=WAIT_SECONDS) == latchdb.CONFLICT
    client.submit_ruling(key, {0: "ada"})
    proxy.drop_replies(name.encode())
    with pytest.raises(latchdb.SealedError):
        client.submit_ruling(key, {0: "bob"})
    assert proxy.dropped_reply_count == 1


def test_lost_writer_request_refuses_the_increment(
    create_client: ClientFactory, proxy: DroppingProxy, name: str
) -> None:
    proxy.drop_replies(b"create_writer")
    with pytest.raises(latchdb.RefusedError, match="cannot create a writer"):
        create_client(proxy.address, SINGLE_ATTEMPT_OPTIONS).increment_counter(f"shots:{name}")


def test_session_never_reads_backward_across_a_partition(
    cluster: LocalCluster, create_client: ClientFactory, name: str
) -> None:
    eu_client = create_client(cluster.list_addresses("eu"))
    us_client = create_client(cluster.list_addresses("us-1"), SINGLE_ATTEMPT_OPTIONS)
    cluster.run_action("partition", "eu", "us")
    try:
        eu_client.tally_event(f"wins:{name}", "match-1")
        token = eu_client.export_session()
        assert us_client.get_progress(f"wins:{name}") == 0
        with pytest.raises(latchdb.LaggingError):
            us_client.create_session(token).get_progress(f"wins:{name}")
        failover_client = create_client(cluster.list_addresses("us-1", "eu")).create_session(token)
        assert failover_client.get_progress(f"wins:{name}") == 1
        # If the lagging replica held the query for its whole wait, this would take an hour.
        waiting_client = create_client(cluster.list_addresses("us-1", "eu")).create_session(token)
        assert waiting_client.check_at_least(f"wins:{name}", 1, wait_seconds=3600) == latchdb.YES
    finally:
        cluster.run_action("heal")
    assert us_client.create_session(token).check_at_least(f"wins:{name}", 1, wait_seconds=WAIT_SECONDS) == latchdb.YES


def test_refused_increment_moves_to_another_region(
    cluster: LocalCluster, create_client: ClientFactory, name: str
) -> None:
    isolated_client = create_client(cluster.list_addresses("eu-1"), SINGLE_ATTEMPT_OPTIONS)

    def is_refusing() -> bool:
        try:
            isolated_client.tally_event(f"wins:{name}", "probe")
        except latchdb.CommandError as error:
            return isinstance(error, latchdb.RefusedError)
        return False

    client = create_client(cluster.list_addresses("eu-1", "us"))
    client.increment_counter(f"shots:{name}", 1)
    cluster.run_action("partition", "eu-1", "eu-2,eu-3,us")
    try:
        wait_until(is_refusing, "the isolated replica refuses updates")
        client.increment_counter(f"shots:{name}", 10)
    finally:
        cluster.run_action("heal")
    assert seal_and_read(client, f"shots:{name}") == 11


@pytest.mark.parametrize(("fault", "recovery"), [("kill", "restart"), ("pause", "resume")])
def test_every_increment_counts_once_while_replicas_fail_under_load(
    cluster: LocalCluster, client: latchdb.Client, name: str, fault: str, recovery: str
) -> None:
    key, stop_event = f"shots:{name}", threading.Event()
    acknowledged_counts = [0] * 4

    def run_worker(worker_index: int) -> None:
        while not stop_event.is_set():
            client.submit_updates([latchdb.Increment(key)] * 10)
            acknowledged_counts[worker_index] += 10
            assert client.check_at_least(key, sum(acknowledged_counts)) == latchdb.YES

    with ThreadPoolExecutor(4) as executor:
        workers = [executor.submit(run_worker, worker_index) for worker_index in range(4)]

        def wait_for_progress() -> None:
            expected_count = max(acknowledged_counts) + 50
            wait_until(
                lambda: min(acknowledged_counts) >= expected_count or any(worker.done() for worker in workers),
                "every worker has made progress",
            )

        try:
            for replica_name in ("eu-1", "eu-2"):
                wait_for_progress()
                cluster.run_action(fault, replica_name)
                try:
                    wait_for_progress()
                finally:
                    cluster.run_action(recovery, replica_name)
        finally:
            stop_event.set()
        for worker in workers:
            worker.result()
    assert seal_and_read(client, key) == sum(acknowledged_counts)


def test_request_probes_only_one_of_the_addresses_that_have_failed(
    cluster: LocalCluster, create_client: ClientFactory, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each probe of a lost machine takes a connect timeout, so five of them would use up the request timeout."""
    monkeypatch.setattr("latchdb._core.routing._MAX_DEMOTION_SECONDS", 0)
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(5)]
        silent_addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        options = dataclasses.replace(FAULT_OPTIONS, connect_timeout_seconds=1)
        client = create_client([*silent_addresses, *cluster.list_addresses("eu")], options)

        def count_probes() -> int:
            probed_listeners = select.select(listeners, [], [], 0)[0]
            for listener in probed_listeners:
                listener.accept()[0].close()
            return len(probed_listeners)

        client.tally_event(f"wins:{name}", "match-1")
        assert count_probes() == 5
        assert client.get_progress(f"wins:{name}") == 1
        assert count_probes() == 1


def test_waiting_query_survives_the_crash_of_its_replica(
    cluster: LocalCluster, client: latchdb.Client, name: str
) -> None:
    with ThreadPoolExecutor(1) as executor:
        answer = executor.submit(client.check_at_least, f"wins:{name}", 2, wait_seconds=WAIT_SECONDS)
        client.tally_event(f"wins:{name}", "match-1")
        cluster.run_action("kill", "eu-1")
        try:
            client.tally_event(f"wins:{name}", "match-2")
            assert answer.result() == latchdb.YES
        finally:
            cluster.run_action("restart", "eu-1")


def test_waiting_query_leaves_an_isolated_replica(
    cluster: LocalCluster, client: latchdb.Client, create_client: ClientFactory, name: str
) -> None:
    cluster.run_action("partition", "eu-1", "eu-2,eu-3,us")
    try:
        create_client(cluster.list_addresses("eu-2")).tally_event(f"wins:{name}", "match-1")
        assert client.check_at_least(f"wins:{name}", 1, wait_seconds=WAIT_SECONDS) == latchdb.YES
    finally:
        cluster.run_action("heal")

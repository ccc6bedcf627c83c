"""The order and the outcomes of a call's updates, against a transport whose replies a test dictates."""

from __future__ import annotations

import pickle
import time
from collections.abc import Callable
from typing import cast

import pytest

import latchdb
from latchdb._core.batch import QueryRequest, Reply, Request, UpdateRequest, pack_updates
from latchdb._core.commands import Commands
from latchdb._core.connection import ReplicaIdentity
from latchdb._core.encoding import pack_target
from latchdb._core.session import SessionToken
from latchdb._core.transport import Address, Transport
from latchdb._core.update_flow import _SESSION_CHECK
from latchdb._io.blocking import run_coroutine

TOKEN = SessionToken(cluster_id=1, issuer=1, catalog_version=1, frontier={1: 1})
FOREIGN_TOKEN = SessionToken(cluster_id=2, issuer=1, catalog_version=1, frontier={1: 1})
UNKNOWN = latchdb.UnknownOutcomeError("scripted")
OVERLOADED = latchdb.OverloadedError("scripted")


class ScriptedTransport:
    """It is its own connection. `list_errors` gets the number of earlier update requests, and returns errors by index."""

    def __init__(self, list_errors: Callable[[int], dict[int, latchdb.CommandError]]) -> None:
        self.requests: list[UpdateRequest] = []
        self.query_tokens: list[SessionToken | None] = []
        self.is_lagging = False
        self._list_errors = list_errors

    def create_client(self) -> Commands:
        return Commands("replica:1", latchdb.ClientOptions(max_retry_count=1), cast("Transport", self))

    def get_time(self) -> float:
        return time.monotonic()

    async def sleep_for(self, seconds: float) -> None:
        pass

    async def acquire_connection(self, address: Address, deadline: float) -> ScriptedTransport:
        return self

    def release_connection(self) -> None:
        pass

    def get_identity(self) -> ReplicaIdentity:
        return ReplicaIdentity(cluster_id=1, name="eu-1", region="eu")

    async def exchange_request(self, request: Request, deadline: float) -> Reply:
        if isinstance(request, QueryRequest):
            self.query_tokens.append(request.token)
            return Reply([], None if self.is_lagging else TOKEN)
        assert isinstance(request, UpdateRequest)
        errors = self._list_errors(len(self.requests))
        self.requests.append(UpdateRequest(request.items, request.item_count))
        return Reply([errors.get(index) for index in range(request.item_count)], TOKEN)


def build_request(*updates: latchdb.Update) -> UpdateRequest:
    return UpdateRequest(pack_updates((update.pack_item(), None) for update in updates), len(updates))


def list_failures(client: Commands, updates: list[latchdb.Update]) -> dict[int, type]:
    with pytest.raises(latchdb.BatchError) as raised:
        run_coroutine(client.submit_updates(updates))
    return {index: type(error) for index, error in raised.value.failures.items()}


def test_seal_is_not_sent_while_an_earlier_update_of_its_key_is_unknown() -> None:
    transport = ScriptedTransport(lambda _: {0: UNKNOWN})
    updates = [latchdb.Max("best:a", 1), latchdb.Seal("best:a"), latchdb.Max("best:a", 2), latchdb.Seal("best:b")]
    expected = {0: latchdb.UnknownOutcomeError, 1: latchdb.RefusedError, 2: latchdb.RefusedError}
    assert list_failures(transport.create_client(), updates) == expected
    assert transport.requests == [build_request(updates[0], updates[3]), build_request(updates[0])]


@pytest.mark.parametrize("error_type", [latchdb.ExpiredError, latchdb.InvalidRequestError, latchdb.NoPermissionError])
def test_seal_is_not_sent_after_an_unknown_update_has_failed_permanently(
    error_type: type[latchdb.CommandError],
) -> None:
    errors: list[dict[int, latchdb.CommandError]] = [{0: UNKNOWN}, {0: error_type("scripted")}, {}]
    transport = ScriptedTransport(errors.__getitem__)
    increment = latchdb.Increment("shots:a", dot=latchdb.Dot(latchdb.Writer(1, "eu"), 1))
    expected = {0: latchdb.UnknownOutcomeError, 1: latchdb.RefusedError}
    assert list_failures(transport.create_client(), [increment, latchdb.Seal("shots:a")]) == expected
    assert len(transport.requests) == 2


def test_retry_of_an_update_after_a_seal_repeats_the_seal() -> None:
    transport = ScriptedTransport(lambda request_index: {1: UNKNOWN} if request_index == 1 else {})
    updates = [latchdb.Max("best:a", 1), latchdb.Seal("best:a"), latchdb.Max("best:a", 2)]
    run_coroutine(transport.create_client().submit_updates(updates))
    assert transport.requests == [build_request(updates[0]), *[build_request(*updates[1:])] * 2]


def test_retry_of_a_fill_repeats_the_earlier_fills_of_its_key() -> None:
    transport = ScriptedTransport(lambda request_index: {2: OVERLOADED} if request_index == 0 else {0: UNKNOWN})
    slots = [("rounds:a", 0), ("rounds:b", 0), ("rounds:a", 1), ("rounds:a", 2)]
    fills = [latchdb.Fill(key, index, "x") for key, index in slots]
    run_coroutine(transport.create_client().submit_updates(fills))
    assert transport.requests[1:] == [build_request(fills[0], fills[2])]


def test_unknown_fill_after_an_acknowledged_one_of_its_key_is_not_retried() -> None:
    transport = ScriptedTransport(lambda request_index: {1: UNKNOWN, 2: UNKNOWN} if request_index == 0 else {})
    fills: list[latchdb.Update] = [latchdb.Fill(f"rounds:{name}", 0, name * count) for count, name in enumerate("aab")]
    assert list_failures(transport.create_client(), fills) == {1: latchdb.UnknownOutcomeError}
    assert transport.requests[1:] == [build_request(fills[2])]


def test_later_request_of_a_call_closes_no_key_with_an_unknown_update() -> None:
    transport = ScriptedTransport(lambda request_index: {0: UNKNOWN, 1: UNKNOWN} if request_index < 2 else {})
    first = [latchdb.Fill("rounds:a", 0, "x"), latchdb.Max("best:a", 1)]
    padding = [latchdb.Max("best:b", value) for value in range(8190)]
    last = [latchdb.Fill("rounds:a", 1, "y"), latchdb.Seal("best:a"), latchdb.Seal("best:b")]
    failures = list_failures(transport.create_client(), [*first, *padding, *last])
    assert list(failures) == [0, 1, 8192, 8193]
    assert transport.requests[2:] == [build_request(last[2])]


def test_foreign_token_is_rejected_while_the_first_update_of_a_session_is_in_flight() -> None:
    def join_foreign_token(_: int) -> dict[int, latchdb.CommandError]:
        with pytest.raises(latchdb.InvalidRequestError, match="cluster"):
            client.join_session(FOREIGN_TOKEN.format_text())
        return {}

    client = ScriptedTransport(join_foreign_token).create_client()
    run_coroutine(client.raise_max("best:a", 1))
    assert client.export_session() == TOKEN.format_text()


def test_acknowledged_update_raises_nothing_if_its_session_has_become_foreign() -> None:
    def replace_token(_: int) -> dict[int, latchdb.CommandError]:
        # Another thread has passed the check of `join_session` before the first connection was made.
        client._session.join_token(FOREIGN_TOKEN)
        return {}

    transport = ScriptedTransport(replace_token)
    client = transport.create_client()
    run_coroutine(client.raise_max("best:a", 1))
    assert transport.requests == [build_request(latchdb.Max("best:a", 1))]


def test_listed_retry_of_a_late_fill_is_sent_only_to_a_replica_that_has_the_earlier_fills() -> None:
    transport = ScriptedTransport(lambda request_index: {1: UNKNOWN} if request_index == 0 else {})
    client = transport.create_client()
    fills = [latchdb.Fill("rounds:a", 0, "x"), latchdb.Fill("rounds:a", 0, "y")]
    with pytest.raises(latchdb.BatchError) as raised:
        run_coroutine(client.submit_updates(fills))
    retries = pickle.loads(pickle.dumps(raised.value.list_retries()))
    transport.is_lagging = True
    assert list_failures(transport.create_client(), retries) == {0: latchdb.UnknownOutcomeError}
    assert (len(transport.requests), transport.query_tokens) == (1, [TOKEN] * 2)
    transport.is_lagging = False
    run_coroutine(client.submit_updates(retries))
    assert transport.requests[1:] == [build_request(fills[1])]


def test_fill_of_a_later_request_is_refused_by_a_replica_that_lacks_the_earlier_fills() -> None:
    transport = ScriptedTransport(lambda _: {})
    transport.is_lagging = True
    padding = [latchdb.Max("best:b", value) for value in range(8191)]
    last = [latchdb.Fill("rounds:a", 0, "y"), latchdb.Fill("rounds:b", 0, "y")]
    failures = list_failures(transport.create_client(), [latchdb.Fill("rounds:a", 0, "x"), *padding, *last])
    assert failures == {8192: latchdb.RefusedError}
    assert transport.requests[1:] == [build_request(last[1])]


def test_contradicting_fill_is_not_retried_after_the_loss_of_a_whole_reply() -> None:
    transport = ScriptedTransport(lambda request_index: dict.fromkeys(range(3), UNKNOWN) if request_index == 0 else {})
    slots = [(0, "x"), (1, "y"), (1, "z")]
    fills: list[latchdb.Update] = [latchdb.Fill("rounds:a", index, value) for index, value in slots]
    assert list_failures(transport.create_client(), fills) == {2: latchdb.UnknownOutcomeError}
    assert transport.requests[1:] == [build_request(*fills[:2])]


@pytest.mark.parametrize("is_lagging", [False, True])
def test_fill_after_an_unknown_one_is_retried_only_at_a_replica_that_covers_the_session(is_lagging: bool) -> None:
    transport = ScriptedTransport(lambda request_index: {0: UNKNOWN, 1: UNKNOWN} if request_index == 1 else {})
    client, transport.is_lagging = transport.create_client(), is_lagging
    run_coroutine(client.fill_slot("rounds:a", 0, "x"))
    fills: list[latchdb.Update] = [latchdb.Fill("rounds:a", 1, "y"), latchdb.Fill("rounds:a", 0, "z")]
    if is_lagging:
        assert list_failures(client, fills) == {1: latchdb.UnknownOutcomeError}
    else:
        run_coroutine(client.submit_updates(fills))
    assert transport.query_tokens == [TOKEN]
    assert transport.requests[2:] == [build_request(*fills[: 1 if is_lagging else 2])]


def test_coverage_of_the_session_is_checked_for_each_keyspace_without_the_read_right() -> None:
    class KeyspaceTransport(ScriptedTransport):
        async def exchange_request(self, request: Request, deadline: float) -> Reply:
            if isinstance(request, QueryRequest) and request.item_count > 0:
                if not request.items.startswith(pack_target(_SESSION_CHECK, b"")[:1]):
                    return Reply([latchdb.NoPermissionError("scripted")])
                if request.items != pack_target(_SESSION_CHECK, b"duels:a"):
                    return Reply([latchdb.LaggingError("scripted")])
            return await super().exchange_request(request, deadline)

    transport = KeyspaceTransport(lambda request_index: dict.fromkeys(range(4), UNKNOWN) if request_index == 1 else {})
    client = transport.create_client()
    run_coroutine(client.raise_max("best:a", 1))
    fills: list[latchdb.Update] = [latchdb.Fill(key, index, "x") for key in ("duels:a", "rounds:a") for index in (0, 1)]
    assert list_failures(client, fills) == {3: latchdb.UnknownOutcomeError}
    assert transport.requests[2:] == [build_request(*fills[:3])]

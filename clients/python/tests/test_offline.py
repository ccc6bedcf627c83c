"""Behavior that needs no cluster."""

from __future__ import annotations

import contextlib
import inspect
import pickle
import random
import socket
from collections.abc import Callable

import pytest
from support import SINGLE_ATTEMPT_OPTIONS, ClientFactory

import latchdb
from latchdb._core.batch import BatchCodec, QueryRequest, UpdateRequest, pack_updates
from latchdb._core.connection import ConnectionState
from latchdb._core.session import MAX_TOKEN_STREAMS, Session, SessionToken, ShardedSession, parse_token
from latchdb._core.update_flow import UpdateItem, _omit_excess_sessions
from latchdb._core.writers import DotAllocator
from latchdb._io.coalescer import _split_into_batches
from latchdb.errors import parse_error


def test_not_yet_known_raises_in_every_boolean_context() -> None:
    answer: latchdb.Verdict = latchdb.NOT_YET_KNOWN
    uses: list[Callable[[], object]] = [
        lambda: not answer,
        lambda: answer or 0,
        lambda: any([answer]),
        lambda: all([latchdb.YES, answer]),
    ]
    for use_answer in uses:
        with pytest.raises(latchdb.NotYetKnownError):
            use_answer()


def test_decided_verdicts_convert_to_booleans() -> None:
    assert (bool(latchdb.YES), bool(latchdb.NEVER)) == (True, False)


def test_conflict_is_not_a_boolean() -> None:
    with pytest.raises(latchdb.ConflictError):
        bool(latchdb.CONFLICT)


def test_conditions_cannot_be_combined_with_boolean_operators() -> None:
    with pytest.raises(TypeError, match="AllOf"):
        _ = latchdb.AtLeast("wins:a", 100) and latchdb.AtLeast("best:a", 5)


def test_both_clients_have_the_same_methods() -> None:
    def list_methods(client_type: type) -> dict[str, list[str]]:
        names = [name for name in dir(client_type) if not name.startswith("_")]
        return {name: list(inspect.signature(getattr(client_type, name)).parameters) for name in names}

    assert list_methods(latchdb.Client) == list_methods(latchdb.AsyncClient)
    assert list_methods(latchdb.FeedConsumer) == list_methods(latchdb.AsyncFeedConsumer)


@pytest.mark.parametrize(
    ("error", "is_retired"),
    [
        (parse_error("REFUSED any message [reason=keyspace_unavailable]"), False),
        (parse_error("REFUSED key of any message [reason=of_a_later_release]"), True),
        (
            parse_error(
                "UNKNOWN the key is closed and not yet final, or not yet read from disk; retry the same update"
            ),
            False,
        ),
        (latchdb.RefusedError('the writer belongs to a stream of replica "eu-1" that is unavailable'), True),
        (latchdb.ExpiredError("the writer_id was never issued, or has been forgotten"), True),
    ],
)
def test_failure_of_a_key_retires_no_new_writer(error: latchdb.CommandError, is_retired: bool) -> None:
    allocator = DotAllocator(latchdb.Writer(1, "eu"))
    allocator.record_failure(error)
    assert allocator.is_retired == is_retired


def nest_condition(depth: int) -> latchdb.Condition:
    return latchdb.AllOf(nest_condition(depth - 1)) if depth else latchdb.AtLeast("wins:a", 1)


@pytest.mark.parametrize(
    ("item", "message"),
    [
        (latchdb.Tally("wins:a", ""), "event_id length 0"),
        (latchdb.Tally("wins:a", "x", -1), "amount -1"),
        (latchdb.Increment("shots:a", 2**63), f"amount {2**63}"),
        (latchdb.Max("best:a", -(2**63) - 1), "value -9223372036854775809"),
        (latchdb.Max("k" * 1025, 1), "key length 1025"),
        (latchdb.Max("best:a", 1, at=["x"] * 9), "path depth 9"),
        (latchdb.Fill("rounds:a", 0, bytes(65537)), "value length 65537"),
        (latchdb.AllOf(), "threshold count 0"),
        (latchdb.AllOf(latchdb.AtLeast("wins:a", 1), latchdb.AnyOf()), "threshold count 0"),
        (latchdb.AnyOf(*[latchdb.AtLeast("wins:a", 1)] * 129), "threshold count 129"),
        (nest_condition(9), "condition depth 9"),
        (latchdb.Feed("prize", "payer", shard_index=2, shard_count=2), "shard_index 2"),
        (latchdb.FinalPage("board:a", 0, 0), "count 0"),
    ],
    ids=lambda value: value if isinstance(value, str) else type(value).__name__,
)
def test_error_names_the_parameter_that_exceeds_a_limit(
    item: latchdb.Update | latchdb.Query[object], message: str
) -> None:
    with pytest.raises(latchdb.InvalidRequestError, match=message):
        item.pack_item()


def test_rejects_arguments_of_the_wrong_type() -> None:
    with pytest.raises(TypeError, match="amount must be an int, not float"):
        latchdb.Tally("wins:a", "x", 1.5).pack_item()  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="event_id must be str or bytes, not int"):
        latchdb.Tally("wins:a", 17).pack_item()  # type: ignore[arg-type]


@pytest.mark.parametrize("addresses", [[], "localhost", "localhost:0", ":7000", "redis://localhost:7000"])
def test_rejects_malformed_addresses(addresses: str | list[str]) -> None:
    with pytest.raises(ValueError, match=r"expected .*host:port"):
        latchdb.Client(addresses)


def test_options_do_not_print_the_access_token() -> None:
    assert "secret" not in repr(latchdb.ClientOptions(auth_token="secret"))


def test_update_is_refused_if_no_connection_opens(create_client: ClientFactory) -> None:
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved_socket.getsockname()[1]}"
        with pytest.raises(latchdb.RefusedError, match=f"cannot connect to {address}"):
            create_client(address, SINGLE_ATTEMPT_OPTIONS).increment_counter("shots:a")


def test_only_the_first_dot_of_a_run_is_transmitted() -> None:
    writer, item = latchdb.Writer(7, "eu"), latchdb.Increment("k:a", 5).pack_item()
    packed = pack_updates((item, latchdb.Dot(writer, sequence)) for sequence in (1, 2, 4))
    dot_bytes = [(7).to_bytes(8, "little") + sequence.to_bytes(8, "little") for sequence in (1, 4)]
    assert packed == b"\x02\x03k:a\x05" + dot_bytes[0] + b"\x01\x03k:a\x05" + b"\x02\x03k:a\x05" + dot_bytes[1]


def test_errors_survive_pickling() -> None:
    error = latchdb.UnknownOutcomeError("lost")
    error.retry = latchdb.Retry(latchdb.Increment("shots:a", dot=latchdb.Dot(latchdb.Writer(7, "eu"), 3)))
    assert pickle.loads(pickle.dumps(latchdb.BatchError({4: error}))).list_retries() == [error.retry]


def test_altered_session_token_is_rejected() -> None:
    token = SessionToken(1, 2, 3, {4: 5, 2**63: 2**40})
    text = token.format_text()
    assert parse_token(text) == [token]
    for altered in ["", text[:-2], text + "AA", "B" + text[1:], text + "\n", "é" * 8]:
        with pytest.raises(latchdb.InvalidRequestError, match="session token"):
            parse_token(altered)


def test_reply_drops_retired_streams_and_keeps_concurrent_writes() -> None:
    sent = SessionToken(1, 7, 1, {10: 5, 20: 5})
    session = Session(sent)
    session.join_token(SessionToken(1, 8, 1, {20: 9}))
    session.advance_token(sent, SessionToken(1, 7, 1, {20: 6, 30: 1}))
    assert session.token == SessionToken(1, 0, 1, {20: 9, 30: 1})


def test_failed_query_does_not_replace_the_session_token() -> None:
    codec = BatchCodec()
    codec.encode_request(QueryRequest(b"", 1, 0, None))
    _, reply = codec.decode_reply(b"\x00\x04" + SessionToken(1, 7, 1, {}).pack_binary() + b"\x03\x02\x00")
    assert isinstance(reply.results[0], latchdb.LaggingError)
    assert reply.token is None


def test_garbled_replies_raise_only_protocol_errors() -> None:
    generator = random.Random(1)
    header = b"\x00\x04" + SessionToken(1, 7, 1, {1: 1}).pack_binary()
    rejected_count = 0
    for _ in range(20_000):
        codec = BatchCodec()
        codec.encode_request(QueryRequest(b"", 1, 0, None) if generator.random() < 0.5 else UpdateRequest(b"", 3))
        body = bytes(generator.choices([0, 1, 1, 2, 3, 4, 5, 6, 7, 8, 9, 200, 255], k=generator.randrange(10)))
        try:
            codec.decode_reply(header + body)
        except latchdb.ProtocolError:
            rejected_count += 1
        with contextlib.suppress(latchdb.ProtocolError, latchdb.CommandError):
            frame = b"".join(
                generator.choices([b"*", b"%", b"$", b":", b"-", b"+", b"1", b"2", b"\r\n", b"\xff"], k=12)
            )
            ConnectionState(SINGLE_ATTEMPT_OPTIONS).handle_data(frame, now=0)
    assert 0 < rejected_count < 20_000


def test_concurrent_calls_keep_the_updates_of_a_sealed_key_in_one_batch() -> None:
    updates: list[latchdb.Update] = [latchdb.Max(f"board:{index % 3}", index) for index in range(30_000)]
    session = ShardedSession()
    items = [UpdateItem(update, session) for update in [*updates, latchdb.Seal("board:1")]]
    batches = list(_split_into_batches(items))
    assert sorted(id(item) for batch in batches for item in batch) == sorted(map(id, items))
    [sealed_batch] = [batch for batch in batches if any(item.get_key() == b"board:1" for item in batch)]
    assert [item for item in sealed_batch if item.get_key() == b"board:1"] == [*items[1::3], items[-1]]
    assert max(len(batch) for batch in batches if batch is not sealed_batch) == 8192


def test_request_omits_the_sessions_whose_tokens_would_exceed_the_stream_limit() -> None:
    def build_item(first_stream: int, stream_count: int) -> UpdateItem:
        frontier = dict.fromkeys(range(first_stream, first_stream + stream_count), 1)
        return UpdateItem(latchdb.Max("best:ada", 1), ShardedSession([SessionToken(7, 0, 0, frontier)]))

    items = [build_item(10**6, MAX_TOKEN_STREAMS), build_item(0, MAX_TOKEN_STREAMS + 1), build_item(0, 3)]
    assert _omit_excess_sessions(7, items) == items[2:]
    assert [(type(item.error), item.is_finished) for item in items[:2]] == [
        (latchdb.RefusedError, False),
        (latchdb.InvalidRequestError, True),
    ]
    assert _omit_excess_sessions(7, items[:1]) == items[:1]

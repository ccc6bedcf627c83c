"""The payloads of `BATCH` requests and replies, which `docs/batch-format.md` defines."""

from __future__ import annotations

import json
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

from ..answers import NOT_YET_KNOWN, YES, DisputedSlot, FeedEvent, FeedPage, FinalValue, Page, Rank, ReachedPage, Sealed
from ..errors import ERROR_TYPES, CommandError, ProtocolError, decode_error
from ..updates import Dot
from .encoding import MAX_UINT64, Reader, pack_fixed, pack_varint
from .session import MAX_TOKEN_STREAMS, SessionToken, read_token

_FORMAT_VERSION = b"\x01"
_UPDATES, _QUERIES, _ADMIN, _FAILED = range(4)
# A kind of request, whose reply has the kind `_UPDATES`.
_UPDATES_WITH_TOKENS = 3
_NO_TOKEN, _NEW_SESSION, _UNCHANGED_TOKEN, _DELTA_TOKEN, _FULL_TOKEN = range(5)
_PENDING, _YES, _ERROR, _PROGRESS, _FILLED, _FINAL, _FINAL_PAGE, _RANK, _CONFLICTS, _FEED = range(10)
_SCORES, _REACHED = range(12, 14)
_DISPUTED, _RACE_FEED = 10, 11
_VALUE_EMPTY, _VALUE_INTEGER, _VALUE_LIST, _VALUE_ENTRIES = range(4)
_MAX_VALUE_DEPTH = 32

# Well below a replica's limits, which leaves room for dots and for the item that crosses the byte limit.
_MAX_CHUNK_ITEMS = 8192
_MAX_CHUNK_BYTES = 1 << 20
# No run of updates with one token may start once the earlier runs and their streams number this many.
_MAX_TOKEN_WEIGHT = MAX_TOKEN_STREAMS


@dataclass(frozen=True)
class UpdateRequest:
    items: bytes
    item_count: int
    tokens: Sequence[SessionToken | None] = ()
    """The token of the session of each item."""


@dataclass(frozen=True)
class QueryRequest:
    items: bytes
    item_count: int
    wait_ms: int
    token: SessionToken | None


@dataclass(frozen=True)
class AdminRequest:
    fields: dict[str, Any]
    item_count: int = 1


Request: TypeAlias = UpdateRequest | QueryRequest | AdminRequest


@dataclass(frozen=True)
class Reply:
    results: Sequence[object]
    """One result per item: a `CommandError`, an answer, a decoded JSON value, or `None` for an acknowledged update."""
    token: SessionToken | None = None
    """Covers every result that is not a transient error."""


def split_into_chunks(item_sizes: Sequence[int]) -> Iterator[slice]:
    """Yields consecutive ranges of items that each fit one request."""
    start_index = byte_count = 0
    for index, item_size in enumerate(item_sizes):
        if index - start_index == _MAX_CHUNK_ITEMS or byte_count >= _MAX_CHUNK_BYTES:
            yield slice(start_index, index)
            start_index, byte_count = index, 0
        byte_count += item_size
    if item_sizes:
        yield slice(start_index, len(item_sizes))


def pack_updates(items: Iterable[tuple[bytes, Dot | None]]) -> bytes:
    """Joins packed updates. An increment carries its dot unless that directly follows the previous increment's."""
    output = bytearray()
    implied_dot = None
    for packed, dot in items:
        tag_offset = len(output)
        output += packed
        if dot is not None:
            if implied_dot != (dot.writer.writer_id, dot.sequence):
                output[tag_offset] += 1
                output += pack_fixed(dot.writer.writer_id) + pack_fixed(dot.sequence)
            implied_dot = (dot.writer.writer_id, dot.sequence + 1)
    return bytes(output)


def _list_token_runs(tokens: Sequence[SessionToken | None]) -> list[tuple[int, SessionToken | None]]:
    """Returns the first index and the token of each run. Beyond the size limit, the last run has the join of the rest."""
    runs: list[tuple[int, SessionToken | None]] = []
    previous, weight = None, 0
    for index, token in enumerate(tokens):
        if token is previous:
            continue
        previous = token
        if weight < _MAX_TOKEN_WEIGHT:
            runs.append((index, token))
            weight += 1 if token is None else 1 + len(token.frontier)
        elif token is not None:
            first_index, last_token = runs[-1]
            runs[-1] = (first_index, token if last_token is None else last_token.join_token(token))
    return runs


class BatchCodec:
    """Tokens are encoded relative to the previous one, so a codec must see one connection's payloads in wire order."""

    def __init__(self) -> None:
        self._sent_token: SessionToken | None = None
        self._received_token: SessionToken | None = None
        self._next_request_id = 0
        self._open_requests: dict[int, tuple[int, int]] = {}
        """The kind and item count of each request that has no reply yet."""

    def has_open_requests(self) -> bool:
        return bool(self._open_requests)

    def encode_request(self, request: Request) -> tuple[int, bytes]:
        """Returns a new request ID and the payload."""
        match request:
            case UpdateRequest():
                runs = [
                    pack_varint(index) + self._pack_token(token) for index, token in _list_token_runs(request.tokens)
                ]
                kind, body = _UPDATES_WITH_TOKENS, b"".join([pack_varint(len(runs)), *runs, request.items])
            case QueryRequest():
                kind, body = _QUERIES, pack_varint(request.wait_ms) + self._pack_token(request.token) + request.items
            case AdminRequest():
                kind, body = _ADMIN, json.dumps(request.fields).encode()
        request_id = self._next_request_id
        self._next_request_id += 1
        self._open_requests[request_id] = (_UPDATES if kind == _UPDATES_WITH_TOKENS else kind, request.item_count)
        return request_id, _FORMAT_VERSION + pack_varint(request_id) + bytes([kind]) + body

    def decode_reply(self, payload: bytes) -> tuple[int, Reply]:
        reader = Reader(payload)
        request_id = reader.read_varint()
        if request_id not in self._open_requests:
            raise ProtocolError(f"the reply's request ID {request_id} is not in flight")
        expected_kind, item_count = self._open_requests.pop(request_id)
        token = self._read_token(reader)
        kind = reader.read_byte()
        results: Sequence[object]
        if kind == _FAILED:
            error = _read_error(reader)
            results = [error] * item_count
        elif kind != expected_kind or (token is None) != (kind == _ADMIN):
            raise ProtocolError(f"a reply of kind {kind} does not fit a request of kind {expected_kind}")
        elif kind == _UPDATES:
            results = _read_update_results(reader, item_count)
        elif kind == _QUERIES:
            results = reader.read_list(lambda: _read_query_result(reader))
        else:
            results = [_read_json(reader)]
        if len(results) != item_count or not reader.is_empty():
            raise ProtocolError(f"the reply has trailing bytes, or {len(results)} results for {item_count} items")
        # The token of a failed query request need not cover the session, so it must not replace the session's token.
        return request_id, Reply(results, None if (kind, expected_kind) == (_FAILED, _QUERIES) else token)

    def _pack_token(self, token: SessionToken | None) -> bytes:
        if token is None:
            return bytes([_NEW_SESSION])
        if token is self._sent_token:
            return bytes([_UNCHANGED_TOKEN])
        self._sent_token = token
        return bytes([_FULL_TOKEN]) + token.pack_binary()

    def _read_token(self, reader: Reader) -> SessionToken | None:
        tag, previous = reader.read_byte(), self._received_token
        if tag == _NO_TOKEN:
            return None
        if tag == _FULL_TOKEN:
            self._received_token = read_token(reader)
        elif tag == _DELTA_TOKEN and previous is not None:
            issuer, catalog_version = previous.issuer ^ reader.read_varint(), reader.read_varint()
            frontier = {stream: (old + reader.read_signed()) & MAX_UINT64 for stream, old in previous.frontier.items()}
            self._received_token = SessionToken(previous.cluster_id, issuer, catalog_version, frontier)
        elif tag != _UNCHANGED_TOKEN or previous is None:
            raise ProtocolError(f"token tag {tag} is invalid, or refers to a previous token that was not sent")
        return self._received_token


def _read_json(reader: Reader) -> object:
    try:
        return json.loads(reader.read_remainder())
    except (ValueError, RecursionError) as error:
        raise ProtocolError(f"the admin reply is not JSON: {error}") from None


def _read_error(reader: Reader) -> CommandError:
    if (number := reader.read_byte()) >= len(ERROR_TYPES):
        raise ProtocolError(f"error code number {number} is unknown")
    return decode_error(ERROR_TYPES[number], reader.read_text())


def _read_update_results(reader: Reader, item_count: int) -> list[CommandError | None]:
    results: list[CommandError | None] = [None] * item_count
    while not reader.is_empty():
        start_index, run_length = reader.read_varint(), reader.read_varint()
        if start_index + run_length > item_count:
            raise ProtocolError(f"{run_length} failures from index {start_index} exceed the {item_count} items")
        results[start_index : start_index + run_length] = [_read_error(reader)] * run_length
    return results


def _read_query_result(reader: Reader) -> object:
    tag = reader.read_byte()
    if tag == _PENDING:
        return NOT_YET_KNOWN
    if tag == _YES:
        return YES
    if tag == _ERROR:
        return _read_error(reader)
    if tag == _PROGRESS:
        return reader.read_signed()
    if tag == _SCORES:
        return reader.read_list(reader.read_signed)
    if tag == _REACHED:
        cursor = reader.read_text()
        members = dict(reader.read_list(lambda: (reader.read_bytes(), reader.read_signed())))
        return ReachedPage(members, None if cursor in ("", "0") else cursor)
    if tag in (_FILLED, _DISPUTED):
        return reader.read_list(reader.read_varint)
    if tag == _FINAL:
        return Sealed(_read_final_value(reader))
    if tag == _FINAL_PAGE:
        next_cursor = reader.read_varint()
        return Page(_read_final_value(reader), next_cursor or None)
    if tag == _RANK:
        return Rank(reader.read_varint(), reader.read_signed())
    if tag == _CONFLICTS:
        return reader.read_list(lambda: DisputedSlot(reader.read_varint(), reader.read_list(reader.read_bytes)))
    if tag in (_FEED, _RACE_FEED):
        return FeedPage(reader.read_bytes(), reader.read_list(lambda: _read_feed_event(reader, tag)))
    raise ProtocolError(f"result tag {tag} is unknown")


def _read_feed_event(reader: Reader, tag: int) -> FeedEvent:
    return FeedEvent(reader.read_bytes(), reader.read_text(), reader.read_varint() if tag == _RACE_FEED else None)


def _read_final_value(reader: Reader, depth: int = 0) -> FinalValue:
    tag = reader.read_byte()
    if tag == _VALUE_EMPTY:
        return None
    if tag == _VALUE_INTEGER:
        return reader.read_signed()
    if tag == _VALUE_LIST:
        return reader.read_list(reader.read_bytes)
    if tag == _VALUE_ENTRIES and depth < _MAX_VALUE_DEPTH:
        return dict(reader.read_list(lambda: (reader.read_bytes(), _read_final_value(reader, depth + 1))))
    raise ProtocolError(f"value tag {tag} is invalid at depth {depth}")

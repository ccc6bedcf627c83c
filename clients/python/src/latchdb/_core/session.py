"""Session tokens, and the state that keeps a client's reads from moving backward."""

from __future__ import annotations

import base64
import math
import threading
import zlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

from ..errors import InvalidRequestError, ProtocolError
from .encoding import Reader, pack_fixed, pack_varint
from .process_local import ProcessLocal

MAX_TOKEN_STREAMS = 1 << 15
_MAX_RETIRED_STREAMS = 4
_TEXT_VERSION = 1
_SHARDED_TEXT_VERSION = 2
_MAX_TEXT_BYTES = 1 << 20
_NEW_SESSION_TEXT = "new"


@dataclass(frozen=True)
class SessionToken:
    """A lower bound on the state that may answer a session's next query."""

    cluster_id: int
    issuer: int
    """A process whose state is known to cover this token, or 0."""
    catalog_version: int
    frontier: Mapping[int, int]
    """The sequence number of each stream, in order of stream ID."""

    def covers_token(self, other: SessionToken) -> bool:
        return self.catalog_version >= other.catalog_version and all(
            self.frontier.get(stream, 0) >= sequence for stream, sequence in other.frontier.items()
        )

    def join_token(self, other: SessionToken) -> SessionToken:
        """Returns the least token that covers both."""
        if other.covers_token(self):
            return other
        if self.covers_token(other):
            return self
        streams = sorted(self.frontier.keys() | other.frontier.keys())
        return SessionToken(
            self.cluster_id,
            self.issuer if self.issuer == other.issuer else 0,
            max(self.catalog_version, other.catalog_version),
            {stream: max(self.frontier.get(stream, 0), other.frontier.get(stream, 0)) for stream in streams},
        )

    def pack_binary(self) -> bytes:
        header = pack_fixed(self.cluster_id) + pack_fixed(self.issuer) + pack_varint(self.catalog_version)
        positions = [pack_fixed(stream) + pack_varint(sequence) for stream, sequence in self.frontier.items()]
        return header + pack_varint(len(positions)) + b"".join(positions)

    def format_text(self) -> str:
        return _encode_text(bytes([_TEXT_VERSION]) + self.pack_binary())


def _encode_text(content: bytes) -> str:
    return base64.urlsafe_b64encode(content + _compute_checksum(content)).rstrip(b"=").decode()


def _compute_checksum(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(4, "little")


def read_token(reader: Reader) -> SessionToken:
    cluster_id, issuer, catalog_version = reader.read_fixed(), reader.read_fixed(), reader.read_varint()
    positions = reader.read_list(lambda: (reader.read_fixed(), reader.read_varint()))
    token = SessionToken(cluster_id, issuer, catalog_version, dict(sorted(positions)))
    if list(token.frontier.items()) != positions or 0 in token.frontier.values() or catalog_version >> 32:
        raise ProtocolError("the token has unsorted streams, a zero sequence or an invalid catalog version")
    return token


def parse_token(text: str) -> list[SessionToken]:
    """Parses the output of `ShardedSession.export_text`. Returns one part for each shard that it has used."""
    if text.lower() == _NEW_SESSION_TEXT:
        return []
    try:
        if len(text) > _MAX_TEXT_BYTES:
            raise ValueError(f"it exceeds the limit of {_MAX_TEXT_BYTES} bytes")
        data = base64.b64decode(text + "=" * (-len(text) % 4), altchars=b"-_", validate=True)
        if _compute_checksum(data[:-4]) != data[-4:]:
            raise ValueError("checksum mismatch")
        reader = Reader(data[:-4])
        if (version := reader.read_byte()) not in (_TEXT_VERSION, _SHARDED_TEXT_VERSION):
            raise ValueError(f"its version is {version}, expected {_TEXT_VERSION} or {_SHARDED_TEXT_VERSION}")
        parts = [read_token(reader)] if version == _TEXT_VERSION else reader.read_list(lambda: read_token(reader))
        cluster_ids = [part.cluster_id for part in parts]
        if version == _SHARDED_TEXT_VERSION and (len(parts) < 2 or cluster_ids != sorted(set(cluster_ids))):
            raise ValueError("it has fewer than two parts, or unsorted ones")
        if any(len(part.frontier) > MAX_TOKEN_STREAMS for part in parts):
            raise ValueError(f"it exceeds the limit of {MAX_TOKEN_STREAMS} streams")
        if not reader.is_empty():
            raise ValueError("it has trailing bytes")
    except (ValueError, ProtocolError) as error:
        subject = "in the form of an access token" if "latchdb_" in text else repr(text[:64])
        raise InvalidRequestError(f"session token {subject} is invalid: {error}") from None
    return parts


class Session:
    """Holds a token that covers every result of one shard that has been returned to a caller. It is thread-safe."""

    def __init__(self, token: SessionToken | None = None) -> None:
        self.token = token
        self._lock = ProcessLocal(threading.Lock)
        self._stream_count_before_compaction = 0
        self.failover_end = -math.inf
        """Until this time, its requests skip a region whose replicas are demoted, because its own query has left one."""
        self.feed_failover_end = -math.inf
        """The same for its feed reads only, because one has left a region for an empty page."""

    def begin_compaction(self, reply: SessionToken) -> bool:
        """Whether the token has several more streams than `reply`, and than at the last compaction if that failed."""
        stream_count = 0 if self.token is None else len(self.token.frontier)
        is_due = stream_count > max(len(reply.frontier), self._stream_count_before_compaction) + _MAX_RETIRED_STREAMS
        if is_due:
            self._stream_count_before_compaction = stream_count
        return is_due

    def join_token(self, other: SessionToken) -> None:
        with self._lock.get_value():
            self._join_locked(other, sent=None)

    def advance_token(self, sent: SessionToken | None, reply: SessionToken) -> None:
        """Records `reply`, which answered a query that was sent with the token `sent`."""
        with self._lock.get_value():
            self._join_locked(reply, sent)
            self._stream_count_before_compaction = 0

    def _join_locked(self, other: SessionToken, sent: SessionToken | None) -> None:
        token = self.token
        if token is None or token is sent or token is other:
            self.token = other
        elif sent is None:
            self.token = token.join_token(other)
        else:
            # `other` implies the positions of `sent`, even those of the retired streams that it omits.
            added = {stream: value for stream, value in token.frontier.items() if value > sent.frontier.get(stream, 0)}
            self.token = replace(token, issuer=0, frontier=added).join_token(other)


class ShardedSession:
    """A `Session` for each shard, by its cluster ID. It is thread-safe."""

    def __init__(self, tokens: Iterable[SessionToken] = ()) -> None:
        self._parts = {token.cluster_id: Session(token) for token in tokens}

    def get_part(self, cluster_id: int) -> Session:
        return self._parts.get(cluster_id) or self._parts.setdefault(cluster_id, Session())

    def join_token(self, token: SessionToken) -> None:
        self.get_part(token.cluster_id).join_token(token)

    def get_failover_end(self) -> float:
        """Returns the latest `Session.failover_end`. A partition between regions concerns every shard."""
        return max((part.failover_end for part in self._parts.copy().values()), default=-math.inf)

    def export_text(self) -> str:
        tokens = [part.token for _, part in sorted(self._parts.copy().items()) if part.token is not None]
        if len(tokens) <= 1:
            return tokens[0].format_text() if tokens else _NEW_SESSION_TEXT
        packed = b"".join(token.pack_binary() for token in tokens)
        return _encode_text(bytes([_SHARDED_TEXT_VERSION]) + pack_varint(len(tokens)) + packed)

    def find_cluster_mismatch(self, cluster_ids: Sequence[int]) -> InvalidRequestError | None:
        for foreign_id in self._parts.copy().keys() - cluster_ids:
            return InvalidRequestError(
                f"the session token is from cluster {foreign_id:016x}, not {cluster_ids[0]:016x}"
            )
        return None

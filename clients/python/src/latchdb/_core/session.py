"""Session tokens, and the state that keeps a client's reads from moving backward."""

from __future__ import annotations

import base64
import threading
import zlib
from collections.abc import Mapping
from dataclasses import dataclass, replace

from ..errors import InvalidRequestError, ProtocolError
from .encoding import Reader, pack_fixed, pack_varint
from .process_local import ProcessLocal

_MAX_RETIRED_STREAMS = 4
_TEXT_VERSION = 1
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
        content = bytes([_TEXT_VERSION]) + self.pack_binary()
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


def parse_token(text: str) -> SessionToken | None:
    """Parses the output of `Session.export_text`. Returns `None` for a new session."""
    if text.lower() == _NEW_SESSION_TEXT:
        return None
    try:
        if len(text) > _MAX_TEXT_BYTES:
            raise ValueError(f"it exceeds the limit of {_MAX_TEXT_BYTES} bytes")
        data = base64.b64decode(text + "=" * (-len(text) % 4), altchars=b"-_", validate=True)
        if _compute_checksum(data[:-4]) != data[-4:]:
            raise ValueError("checksum mismatch")
        reader = Reader(data[:-4])
        if (version := reader.read_byte()) != _TEXT_VERSION:
            raise ValueError(f"its version is {version}, expected {_TEXT_VERSION}")
        token = read_token(reader)
        if not reader.is_empty():
            raise ValueError("it has trailing bytes")
    except (ValueError, ProtocolError) as error:
        subject = "in the form of an access token" if "latchdb_" in text else repr(text[:64])
        raise InvalidRequestError(f"session token {subject} is invalid: {error}") from None
    return token


class Session:
    """Holds a token that covers every result that has been returned to a caller. It is thread-safe."""

    def __init__(self, token: SessionToken | None = None) -> None:
        self.token = token
        self._lock = ProcessLocal(threading.Lock)
        self._stream_count_before_compaction = 0

    def begin_compaction(self, reply: SessionToken) -> bool:
        """Whether the token has several more streams than `reply`, and than at the last compaction if that failed."""
        stream_count = 0 if self.token is None else len(self.token.frontier)
        is_due = stream_count > max(len(reply.frontier), self._stream_count_before_compaction) + _MAX_RETIRED_STREAMS
        if is_due:
            self._stream_count_before_compaction = stream_count
        return is_due

    def export_text(self) -> str:
        token = self.token
        return _NEW_SESSION_TEXT if token is None else token.format_text()

    def find_cluster_mismatch(self, cluster_id: int) -> InvalidRequestError | None:
        token = self.token
        if token is None or token.cluster_id == cluster_id:
            return None
        return InvalidRequestError(f"the session token is from cluster {token.cluster_id:016x}, not {cluster_id:016x}")

    def join_token(self, other: SessionToken) -> None:
        with self._lock.get_value():
            self._join_locked(other, sent=None)

    def advance_token(self, sent: SessionToken | None, reply: SessionToken) -> None:
        """Records `reply`, which answered a query that was sent with the token `sent`."""
        with self._lock.get_value():
            self._join_locked(reply, sent)
            self._stream_count_before_compaction = 0

    def _join_locked(self, other: SessionToken, sent: SessionToken | None) -> None:
        if (error := self.find_cluster_mismatch(other.cluster_id)) is not None:
            raise error
        token = self.token
        if token is None or token is sent or token is other:
            self.token = other
        elif sent is None:
            self.token = token.join_token(other)
        else:
            # `other` implies the positions of `sent`, even those of the retired streams that it omits.
            added = {stream: value for stream, value in token.frontier.items() if value > sent.frontier.get(stream, 0)}
            self.token = replace(token, issuer=0, frontier=added).join_token(other)

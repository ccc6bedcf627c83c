"""The state machine of one connection: handshake, framing and heartbeat. Its caller moves the bytes."""

from __future__ import annotations

from dataclasses import dataclass

from ..errors import CommandError, ProtocolError
from ..options import ClientOptions
from .batch import BatchCodec, Reply, Request
from .resp import RespReply, pack_command, parse_reply

_MIN_PING_DELAY_SECONDS = 0.05


@dataclass(frozen=True)
class ReplicaIdentity:
    cluster_id: int
    region: str
    name: str
    is_sharded: bool = False


class ConnectionState:
    """Send `build_hello`, and pass received bytes to `handle_data` until `identity` is set. Then send requests.

    After any method raises an exception, the connection must be closed.
    """

    def __init__(self, options: ClientOptions) -> None:
        self.identity: ReplicaIdentity | None = None
        self._options = options
        self._codec = BatchCodec()
        self._buffer = bytearray()
        self._silence_start = 0.0
        self._ping_time: float | None = None
        """When the unanswered `PING` was sent."""
        # A request that times out must have had the time for one `PING`.
        half_timeout_seconds = max(options.request_timeout_seconds / 2, _MIN_PING_DELAY_SECONDS)
        self._ping_delay_seconds = min(options.silence_timeout_seconds / 2, half_timeout_seconds)

    def build_hello(self) -> bytes:
        auth_token = self._options.auth_token
        return pack_command(b"HELLO", b"3", *([] if auth_token is None else [b"AUTH", b"default", auth_token.encode()]))

    def build_request(self, request: Request, now: float) -> tuple[int, bytes]:
        """Returns the request ID and the bytes to send."""
        if not self._codec.has_open_requests():
            self._silence_start, self._ping_time = now, None
        request_id, payload = self._codec.encode_request(request)
        return request_id, pack_command(b"BATCH", payload)

    def handle_data(self, data: bytes, now: float) -> list[tuple[int, Reply]]:
        """Returns the replies that `data` completes. Raises `CommandError` if the replica rejects the connection."""
        self._silence_start, self._ping_time = now, None
        self._buffer += data
        replies = []
        while self._buffer and (parsed := parse_reply(self._buffer)) is not None:
            frame, end_offset = parsed
            del self._buffer[:end_offset]
            if isinstance(frame, CommandError):
                raise frame
            if self.identity is None:
                self.identity = _parse_hello(frame)
            elif isinstance(frame, bytes):
                replies.append(self._codec.decode_reply(frame))
            elif frame != "PONG":
                raise ProtocolError(f"unexpected reply {frame!r:.64} to BATCH or PING")
        return replies

    def get_heartbeat_deadline(self) -> float | None:
        """Returns when to call `poll_heartbeat`, or `None` if no request is in flight."""
        if not self._codec.has_open_requests():
            return None
        if self._ping_time is None:
            return self._silence_start + self._ping_delay_seconds
        return self._ping_time + self._options.silence_timeout_seconds - self._ping_delay_seconds

    def is_silent(self, now: float) -> bool:
        """Whether the reply to a `PING` is overdue. It is meaningful only while a request is in flight."""
        return now - self._silence_start >= 1.5 * self._ping_delay_seconds

    def poll_heartbeat(self, now: float) -> bytes:
        """Returns the bytes to send, if any. Raises `TimeoutError` if the replica has not answered a `PING` in time."""
        deadline = self.get_heartbeat_deadline()
        if deadline is None or now < deadline:
            return b""
        if self._ping_time is not None:
            raise TimeoutError(f"no data for silence_timeout_seconds {self._options.silence_timeout_seconds}")
        self._ping_time = now
        return pack_command(b"PING")


def _parse_hello(frame: RespReply) -> ReplicaIdentity:
    elements = frame if isinstance(frame, list) else []
    pairs = zip(elements[::2], elements[1::2], strict=False)
    fields = {name: value for name, value in pairs if isinstance(name, bytes) and isinstance(value, bytes)}
    try:
        return ReplicaIdentity(
            int(fields[b"cluster_id"], 16),
            fields[b"region"].decode(),
            fields[b"replica"].decode(),
            b"shard_count" in fields,
        )
    except (KeyError, ValueError):
        raise ProtocolError("the reply to HELLO has no replica identity: this is not a latchdb replica") from None

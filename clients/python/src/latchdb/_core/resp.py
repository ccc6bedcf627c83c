"""The part of RESP that the client needs: commands, and the replies to `HELLO`, `PING` and `BATCH`."""

from __future__ import annotations

from typing import TypeAlias

from ..errors import CommandError, ProtocolError, parse_error

RespReply: TypeAlias = "bytes | str | int | CommandError | list[RespReply]"
"""A bulk string is `bytes`, a simple string is `str`, and a map is a flat list."""

_MAX_LINE_BYTES = 16 << 10
_MAX_BULK_BYTES = 1 << 31
_MAX_ARRAY_LENGTH = 1 << 10
_MAX_DEPTH = 4


def pack_command(*arguments: bytes) -> bytes:
    return b"*%d\r\n" % len(arguments) + b"".join([b"$%d\r\n%b\r\n" % (len(value), value) for value in arguments])


def parse_reply(buffer: bytearray, offset: int = 0, depth: int = 0) -> tuple[RespReply, int] | None:
    """Returns the reply at `offset` and its end offset, or `None` if it is incomplete."""
    type_byte = bytes(buffer[offset : offset + 1])
    line_end = buffer.find(b"\r\n", offset, offset + _MAX_LINE_BYTES)
    if type_byte not in b"+-:$*%" or depth > _MAX_DEPTH or (line_end < 0 and len(buffer) - offset >= _MAX_LINE_BYTES):
        raise ProtocolError(
            f"unexpected reply {bytes(buffer[offset : offset + 32])!r}; "
            "check that this is a latchdb RESP port, and whether it requires TLS"
        )
    if line_end < 0:
        return None
    line, offset = buffer[offset + 1 : line_end].decode(errors="replace"), line_end + 2
    if type_byte == b"$":
        end_offset = offset + _parse_integer(line, 0, _MAX_BULK_BYTES)
        return (bytes(buffer[offset:end_offset]), end_offset + 2) if len(buffer) >= end_offset + 2 else None
    if type_byte == b"+":
        return line, offset
    if type_byte == b"-":
        return parse_error(line), offset
    if type_byte == b":":
        return _parse_integer(line, -(2**63), 2**63 - 1), offset
    elements: list[RespReply] = []
    for _ in range(_parse_integer(line, 0, _MAX_ARRAY_LENGTH) * (2 if type_byte == b"%" else 1)):
        if (parsed := parse_reply(buffer, offset, depth + 1)) is None:
            return None
        elements.append(parsed[0])
        offset = parsed[1]
    return elements, offset


def _parse_integer(text: str, minimum: int, maximum: int) -> int:
    try:
        if minimum <= (value := int(text)) <= maximum:
            return value
    except ValueError:
        pass
    raise ProtocolError(f"RESP integer {text[:32]!r} is invalid: expected {minimum} to {maximum}")

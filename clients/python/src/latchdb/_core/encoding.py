"""The primitives and limits of the packed format, which `docs/batch-format.md` defines.

A replica rejects a whole request if one item exceeds a limit, and a request may hold the items of unrelated callers.
Therefore every `pack_*` function that takes a parameter name validates its value.
"""

from __future__ import annotations

import operator
from collections.abc import Callable, Sequence
from typing import TypeAlias, TypeVar

from ..errors import InvalidRequestError, ProtocolError

_T = TypeVar("_T")

Text: TypeAlias = str | bytes
"""A key, member or value. A `str` is encoded as UTF-8."""
Path: TypeAlias = Text | Sequence[Text]
"""The segments that descend into a map or record, or a single segment."""

MAX_INT64 = 2**63 - 1
MAX_UINT32 = 2**32 - 1
MAX_UINT64 = 2**64 - 1
MAX_KEY_BYTES = 1 << 10
MAX_MEMBER_BYTES = 1 << 10
MAX_NAME_BYTES = 256
MAX_PATH_DEPTH = 8
MAX_SLOT_VALUE_BYTES = 64 << 10
MAX_RULING_BYTES = 1 << 20
MAX_CONDITION_DEPTH = 8
MAX_CONDITION_THRESHOLDS = 128
MAX_PAGE_COUNT = 100_000
MAX_FEED_CURSOR_BYTES = 4 << 10
MAX_REACHED_CURSOR_BYTES = 1 + 3 * MAX_MEMBER_BYTES
MAX_WAIT_SECONDS = 3600

_PATH_FLAG = 0x10
_SINGLE_BYTES = [bytes([value]) for value in range(0x100)]


def validate_range(parameter: str, value: int, minimum: int, maximum: int) -> int:
    try:
        value = operator.index(value)
    except TypeError:
        raise TypeError(f"{parameter} must be an int, not {type(value).__name__}") from None
    if not minimum <= value <= maximum:
        raise InvalidRequestError(f"{parameter} {value} is out of range: expected {minimum} to {maximum}")
    return value


def encode_text(parameter: str, value: object) -> bytes:
    if isinstance(value, str):
        return value.encode()
    if isinstance(value, bytes):
        return value
    raise TypeError(f"{parameter} must be str or bytes, not {type(value).__name__}")


def pack_varint(value: int) -> bytes:
    if value < 0x80:
        return _SINGLE_BYTES[value]
    output = bytearray()
    while value >= 0x80:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    output.append(value)
    return bytes(output)


def pack_fixed(value: int) -> bytes:
    return value.to_bytes(8, "little")


def pack_unsigned(parameter: str, value: int, minimum: int = 0, maximum: int = MAX_INT64) -> bytes:
    return pack_varint(validate_range(parameter, value, minimum, maximum))


def pack_signed(parameter: str, value: int) -> bytes:
    value = validate_range(parameter, value, -MAX_INT64 - 1, MAX_INT64)
    return pack_varint(value << 1 ^ value >> 63)


def pack_text(parameter: str, value: Text, max_length: int = MAX_MEMBER_BYTES, min_length: int = 0) -> bytes:
    data = encode_text(parameter, value)
    if not min_length <= len(data) <= max_length:
        validate_range(f"{parameter} length", len(data), min_length, max_length)
    return pack_varint(len(data)) + data


def pack_target(tag: int, key: Text, path: Path = ()) -> bytes:
    """Packs the start of an item: its tag, its key, and its path if it has one."""
    packed_key = pack_text("key", key, MAX_KEY_BYTES)
    segments = (path,) if isinstance(path, (str, bytes)) else path
    if len(segments) == 0:
        return _SINGLE_BYTES[tag] + packed_key
    validate_range("path depth", len(segments), 0, MAX_PATH_DEPTH)
    packed_path = b"".join([pack_text("path segment", segment) for segment in segments])
    return _SINGLE_BYTES[tag | _PATH_FLAG] + packed_key + pack_varint(len(packed_path)) + packed_path


class Reader:
    """A cursor over packed bytes. Each method raises `ProtocolError` if the input is truncated or out of range."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def is_empty(self) -> bool:
        return self._offset == len(self._data)

    def read_exact(self, length: int) -> bytes:
        start_offset = self._offset
        if start_offset + length > len(self._data):
            raise ProtocolError(f"a field of {length} bytes at offset {start_offset} is truncated")
        self._offset += length
        return self._data[start_offset : self._offset]

    def read_remainder(self) -> bytes:
        return self.read_exact(len(self._data) - self._offset)

    def read_byte(self) -> int:
        try:
            byte = self._data[self._offset]
        except IndexError:
            raise ProtocolError(f"the input is truncated at offset {self._offset}") from None
        self._offset += 1
        return byte

    def read_varint(self) -> int:
        value = shift = 0
        while (byte := self.read_byte()) >= 0x80 and shift < 64:
            value |= (byte & 0x7F) << shift
            shift += 7
        value |= byte << shift
        if value > MAX_UINT64:
            raise ProtocolError(f"the varint before offset {self._offset} exceeds 64 bits")
        return value

    def read_signed(self) -> int:
        value = self.read_varint()
        return value >> 1 ^ -(value & 1)

    def read_fixed(self) -> int:
        return int.from_bytes(self.read_exact(8), "little")

    def read_bytes(self) -> bytes:
        return self.read_exact(self.read_varint())

    def read_text(self) -> str:
        return self.read_bytes().decode(errors="replace")

    def read_list(self, read_element: Callable[[], _T]) -> list[_T]:
        """Reads a count, then that many elements."""
        return [read_element() for _ in range(self.read_varint())]

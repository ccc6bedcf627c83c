"""Changes a value in a log segment under a valid checksum, as a memory fault before the write would."""

import struct
import zlib
from pathlib import Path

RIGHT_VALUE, WRONG_VALUE = "winner-ada", "winner-bob"
# See docs/storage-format.md.
LABEL_BYTES, HEADER_BYTES, RECORD_HEADER_BYTES = 256, 48, 36
# The varints of a batch record before the variant of its control field, and the variant that has a checksum.
PRECEDING_VARINT_COUNT, CHECKSUMMED_VARIANT = 9, 2


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Returns the varint at `offset`, and the offset after it."""
    end = next(index for index in range(offset, len(data)) if data[index] < 0x80) + 1
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(data[offset:end])), end


def update_batch_checksum(record: bytes) -> bytes:
    """Gives the batch in `record` the checksum that it needs once `WRONG_VALUE` replaces `RIGHT_VALUE`."""
    offset = 0

    def read_varints(count: int) -> list[int]:
        nonlocal offset
        values = []
        for _ in range(count):
            value, offset = read_varint(record, offset)
            values.append(value)
        return values

    _, _, record_variant, *_, control_variant = read_varints(PRECEDING_VARINT_COUNT + 1)
    if record_variant != 0 or control_variant != CHECKSUMMED_VARIANT:
        return record
    checksum_offset, offset = offset, offset + 4
    if read_varints(1) == [1]:
        # The optional descriptor, the admitted descriptors and the retired streams.
        for varint_count in (8, 8, 1):
            read_varints(read_varints(1)[0] * varint_count)
    [length] = read_varints(1)
    payload = record[offset : offset + length]
    # A CRC is linear, and the payload is the end of its input.
    difference = zlib.crc32(payload) ^ zlib.crc32(payload.replace(RIGHT_VALUE.encode(), WRONG_VALUE.encode()))
    checksum = struct.unpack_from("<I", record, checksum_offset)[0] ^ difference
    return record[:checksum_offset] + struct.pack("<I", checksum) + record[checksum_offset + 4 :]


def replace_value_and_batch_checksum(path: Path) -> int:
    """Like `replace_logged_value`, but no checksum reveals the change, so the replica starts with a corrupt store."""
    return replace_logged_value(path, updates_batch_checksum=True)


def replace_logged_value(path: Path, updates_batch_checksum: bool = False) -> int:
    """Replaces `RIGHT_VALUE` in the log segment at `path`. Returns the number of changed records."""
    contents = path.read_bytes()
    data, offset, record_count = bytearray(contents[LABEL_BYTES:]), HEADER_BYTES, 0
    while offset + RECORD_HEADER_BYTES <= len(data):
        tag, _, length = struct.unpack_from("<3I", data, offset)
        if tag == 0 or length > len(data):
            break
        end = offset + RECORD_HEADER_BYTES + length
        padded_end = end + -length % 4
        if RIGHT_VALUE.encode() in data[offset:end]:
            prefix, checksum = (
                bytes(data[8:16]) + struct.pack("<Q", offset),
                struct.unpack_from("<I", data, offset + 4)[0],
            )
            covered_end = next(
                stop for stop in (end, padded_end) if zlib.crc32(prefix + data[offset + 8 : stop]) == checksum
            )
            if updates_batch_checksum:
                start = offset + RECORD_HEADER_BYTES
                data[start:end] = update_batch_checksum(bytes(data[start:end]))
            data[offset:end] = data[offset:end].replace(RIGHT_VALUE.encode(), WRONG_VALUE.encode())
            struct.pack_into("<I", data, offset + 4, zlib.crc32(prefix + data[offset + 8 : covered_end]))
            record_count += 1
        offset = padded_end
    path.write_bytes(contents[:LABEL_BYTES] + data)
    return record_count

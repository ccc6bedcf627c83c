"""Changes a value in a log segment under a valid checksum, as a memory fault before the write would."""

import struct
import zlib
from pathlib import Path

RIGHT_VALUE, WRONG_VALUE = "winner-ada", "winner-bob"
# See docs/storage-format.md.
LABEL_BYTES, HEADER_BYTES, RECORD_HEADER_BYTES = 256, 48, 36


def replace_logged_value(path: Path) -> int:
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
            data[offset:end] = data[offset:end].replace(RIGHT_VALUE.encode(), WRONG_VALUE.encode())
            struct.pack_into("<I", data, offset + 4, zlib.crc32(prefix + data[offset + 8 : covered_end]))
            record_count += 1
        offset = padded_end
    path.write_bytes(contents[:LABEL_BYTES] + data)
    return record_count

"""Flips bits of cold files. See docs/storage-format.md."""

import os
import struct
from pathlib import Path

from harness import Cluster
from log_corruption import HEADER_BYTES, LABEL_BYTES

PARITY_MARKER = b"LTCHPRTY"
SECTOR_BYTES = 4096
# From the start of a segment, this is within the data of its first chunk or the next.
FIRST_DATA_OFFSET = HEADER_BYTES + 14


def list_cold_files(cluster: Cluster, name: str) -> list[Path]:
    """Returns the cold files of replica `name`, the largest last."""
    paths = (cluster.get_directory(name) / "data").glob("cold-" + "?" * 16)
    return sorted(paths, key=lambda path: path.stat().st_size)


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def find_data_offset(path: Path, fraction: float) -> tuple[int, int]:
    """Returns the offset of a chunk's byte near `fraction` of the file, and that of the checksum of its parity."""
    contents = path.read_bytes()
    offset = int(len(contents) * fraction)
    marker_offset = contents.find(PARITY_MARKER, offset)
    if marker_offset < 0:
        marker_offset = contents.rindex(PARITY_MARKER)
    checksum_offset = marker_offset + len(PARITY_MARKER)
    (segment_offset,) = struct.unpack_from("<Q", contents, checksum_offset + 4)
    first_offset = LABEL_BYTES + segment_offset + FIRST_DATA_OFFSET
    return max(first_offset, min(offset, marker_offset - SECTOR_BYTES)), checksum_offset


def flip_bit_and_parity(path: Path, fraction: float) -> None:
    """Flips one bit near `fraction` of the file, and invalidates its parity. A second call restores the file."""
    for offset in reversed(find_data_offset(path, fraction)):
        flip_bit(path, offset)

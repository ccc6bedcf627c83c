"""Reads the files of `latchdb serve --trace-file`, and packs them for a transfer. crates/trace writes them."""

import json
import lzma
import struct
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any, NamedTuple

# A stream and a sequence.
Position = tuple[int, int]

Kind = IntEnum(
    "Kind",
    "OLDEST_REQUEST MEAN_REQUEST CUT LOG_START LOG_END COMMIT QUEUED WRITTEN READ HANDLED IN_ORDER REMOTE_START "
    "REMOTE_END DURABLE APPLIED BULK_APPLIED TIMESTAMP_CUT WATERMARK_CUT CROSSING_COMMIT WATERMARK_REACHED "
    "FINALITY_REACHED CROSSING_READ SLOW_TURN SLOW_SYNC SYNC_TOTAL INTERVAL REPLY_DELAY DROPPED",
)
Hop = IntEnum("Hop", "FIRST_HUB SECOND_HUB FIRST_RELAY SECOND_RELAY FORWARDER LEAF MEMBER FETCHER MIRROR ORIGIN")
HOP_ROLES = {hop.value: hop.name.lower().rpartition("_")[2] for hop in Hop}
RECORD = struct.Struct("<QQQQBBH4x")
PACKED_TIME_UNIT_US = 10
XZ_MAGIC = b"\xfd7zXZ"
STREAM_ORIGIN_SHIFT = 52


class Event(NamedTuple):
    time_us: int
    kind: int
    hop: int
    peer: int
    value: int


class MachineEvent(NamedTuple):
    """An event of the kinds from `SLOW_TURN` on, which belong to no batch."""

    time_us: int
    kind: int
    hop: int
    duration_us: int
    value: int


@dataclass
class Trace:
    """Times are on the machine's monotonic clock. `samples` are the rows that `collect_trace.py sample` writes."""

    header: dict[str, Any]
    batches: dict[Position, list[Event]] = field(default_factory=dict)
    machine_events: list[MachineEvent] = field(default_factory=list)
    samples: list[list[Any]] = field(default_factory=list)


def get_origin(position: Position) -> int:
    return position[0] >> STREAM_ORIGIN_SHIFT


def find_event(events: Iterable[Event], kind: int, hop: int | None = None, peer: int | None = None) -> Event | None:
    for event in events:
        if event.kind == kind and hop in (None, event.hop) and peer in (None, event.peer):
            return event
    return None


def read_raw_trace(path: Path, start_us: int = 0) -> Trace:
    """Reads the records from `start_us` on, with those of the rotated file of the same process."""
    header_line, _, data = path.read_bytes().partition(b"\n")
    trace, old_path = Trace(json.loads(header_line)), path.with_name(path.name + ".old")
    if old_path.exists() and (old_content := old_path.read_bytes()).startswith(header_line + b"\n"):
        data = old_content[len(header_line) + 1 :] + data
    whole_records = data[: len(data) - len(data) % RECORD.size]
    for time_us, stream, sequence, value, kind, hop, peer in RECORD.iter_unpack(whole_records):
        if time_us < start_us:
            continue
        if kind >= Kind.SLOW_TURN:
            trace.machine_events.append(MachineEvent(time_us, kind, hop, sequence, value))
        else:
            trace.batches.setdefault((stream, sequence), []).append(Event(time_us, kind, hop, peer, value))
    for events in trace.batches.values():
        events.sort()
    return trace


def write_packed_trace(trace: Trace, path: Path) -> None:
    """Writes columns of differences, which compress about 15 times better than the records."""
    batch_rows, event_rows = [], []
    previous_stream = previous_sequence = previous_start = 0
    previous_values: dict[int, int] = defaultdict(int)
    for (stream, sequence), events in sorted(trace.batches.items()):
        previous_time = start = events[0].time_us // PACKED_TIME_UNIT_US
        batch_rows.append((stream - previous_stream, sequence - previous_sequence, start - previous_start, len(events)))
        previous_stream, previous_sequence, previous_start = stream, sequence, start
        for time_us, kind, hop, peer, value in events:
            event_time = time_us // PACKED_TIME_UNIT_US
            event_rows.append((event_time - previous_time, kind, hop, peer, value - previous_values[kind]))
            previous_time, previous_values[kind] = event_time, value
    columns = [list(zip(*rows, strict=True)) for rows in (batch_rows, event_rows)]
    content = json.dumps([trace.header, trace.machine_events, trace.samples, *columns], separators=(",", ":"))
    path.write_bytes(lzma.compress(content.encode()))


def read_packed_trace(path: Path) -> Trace:
    header, machine_events, samples, batch_columns, event_columns = json.loads(lzma.decompress(path.read_bytes()))
    trace = Trace(header, {}, [MachineEvent(*row) for row in machine_events], samples)
    event_rows = zip(*event_columns, strict=True)
    stream = sequence = start = 0
    values: dict[int, int] = defaultdict(int)
    for stream_delta, sequence_delta, start_delta, event_count in zip(*batch_columns, strict=True):
        stream, sequence, start = stream + stream_delta, sequence + sequence_delta, start + start_delta
        events, event_time = trace.batches.setdefault((stream, sequence), []), start
        for _ in range(event_count):
            time_delta, kind, hop, peer, value_delta = next(event_rows)
            event_time += time_delta
            values[kind] += value_delta
            events.append(Event(event_time * PACKED_TIME_UNIT_US, kind, hop, peer, values[kind]))
    return trace


def read_trace(path: Path) -> Trace:
    with path.open("rb") as file:
        is_packed = file.read(len(XZ_MAGIC)) == XZ_MAGIC
    return read_packed_trace(path) if is_packed else read_raw_trace(path)

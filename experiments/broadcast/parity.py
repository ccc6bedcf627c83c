#!/usr/bin/env python3
"""Compares retransmission, copies and parity for the frames that one region sends to another.

A hub sends one frame a tick, and its messages rotate over TCP connections with the loss model of the simulator. Frames are
applied in order, so a late one delays its successors. The result is the delay that loss adds, over all pairs of regions.
Processor time, the congestion window and gap repair are not modeled.
"""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field

ROUND_TRIPS_MS = [65, 85, 160, 115, 145, 105, 175, 225, 205, 260]
TICK_MS = 8.25
# Six forwarders with four relays each.
CONNECTION_COUNT = 24
FRAME_COUNT = 60_000


@dataclass
class Path:
    round_trip_ms: float
    loss_probability: float
    frame_packet_count: int
    generator: random.Random
    message_count: int = 0
    sent_at_ms: list[float] = field(default_factory=lambda: [-math.inf] * CONNECTION_COUNT)
    arrived_at_ms: list[float] = field(default_factory=lambda: [0.0] * CONNECTION_COUNT)

    def send_message(self, now_ms: float, frame_share: float = 1) -> float:
        """Returns the arrival time, less the one-way delay, of a message with `frame_share` of a frame's size."""
        connection = self.message_count % CONNECTION_COUNT
        packet_count = math.ceil(self.frame_packet_count * frame_share)
        self.message_count += 1
        for index in range(packet_count):
            successor_delay_ms = 0 if index + 1 < packet_count else now_ms - self.sent_at_ms[connection]
            arrival_ms = now_ms
            while self.generator.random() < self.loss_probability:
                arrival_ms += self.round_trip_ms + min(successor_delay_ms, self.round_trip_ms)
            self.arrived_at_ms[connection] = max(self.arrived_at_ms[connection], arrival_ms)
        self.sent_at_ms[connection] = now_ms
        return self.arrived_at_ms[connection]


def send_shards(path: Path, data_count: int, parity_count: int) -> list[float]:
    """Splits each frame into shards, of which any `data_count` restore it. With one, the shards are copies."""
    shard_count = data_count + parity_count
    return [
        sorted(path.send_message(index * TICK_MS, 1 / data_count) for _ in range(shard_count))[data_count - 1]
        for index in range(FRAME_COUNT)
    ]


def send_with_parity_frames(path: Path, group_size: int) -> list[float]:
    """Follows each `group_size` frames by their exclusive or, which restores one of them."""
    arrivals_ms: list[float] = []
    for first in range(0, FRAME_COUNT, group_size):
        group = [path.send_message(index * TICK_MS) for index in range(first, first + group_size)]
        restored_at_ms = sorted([*group, path.send_message((first + group_size - 1) * TICK_MS)])[group_size - 1]
        arrivals_ms.extend(min(arrival_ms, restored_at_ms) for arrival_ms in group)
    return arrivals_ms


# The name, the bytes relative to one copy, and the sender of each design.
DESIGNS: list[tuple[str, float, Callable[[Path], list[float]]]] = [
    ("One copy", 1, lambda path: send_shards(path, 1, 0)),
    ("Two copies", 2, lambda path: send_shards(path, 1, 1)),
    ("A parity frame after every 2", 1.5, lambda path: send_with_parity_frames(path, 2)),
    ("A parity frame after every 4", 1.25, lambda path: send_with_parity_frames(path, 4)),
    ("4 shards and 1 of parity", 1.25, lambda path: send_shards(path, 4, 1)),
    ("4 shards and 2 of parity", 1.5, lambda path: send_shards(path, 4, 2)),
]


def measure_delays(send_frames: Callable[[Path], list[float]], paths: list[Path]) -> list[float]:
    """Returns the sorted delays until each frame and all earlier ones have arrived."""
    delays_ms: list[float] = []
    for path in paths:
        applied_at_ms = 0.0
        for index, arrival_ms in enumerate(send_frames(path)):
            applied_at_ms = max(applied_at_ms, arrival_ms)
            delays_ms.append(applied_at_ms - index * TICK_MS)
    return sorted(delays_ms)


def main() -> None:
    conditions = [(packet_count, loss) for packet_count in (1, 21) for loss in (0.001, 0.01)]
    headings = [f"{packet_count} packets, {loss:.1%}: p99 / p99.9 ms" for packet_count, loss in conditions]
    print(" | ".join(["Design", "Bytes", "Messages", *headings]))
    for name, byte_ratio, send_frames in DESIGNS:
        cells = []
        for packet_count, loss in conditions:
            paths = [Path(round_trip, loss, packet_count, random.Random(round_trip)) for round_trip in ROUND_TRIPS_MS]
            delays_ms = measure_delays(send_frames, paths)
            cells.append(" / ".join(f"{delays_ms[int(len(delays_ms) * share)]:.0f}" for share in (0.99, 0.999)))
        print(" | ".join([name, f"{byte_ratio:g}", f"{paths[0].message_count / FRAME_COUNT:g}", *cells]))


if __name__ == "__main__":
    main()

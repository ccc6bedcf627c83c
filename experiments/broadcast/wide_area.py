"""Measures the delay that real TCP adds to a hub's frames. Run it as root under `unshare -n`."""

import argparse
import fcntl
import multiprocessing
import os
import random
import select
import selectors
import socket
import struct
import subprocess
import termios
import time
from collections import deque
from dataclasses import dataclass, field
from itertools import accumulate, combinations

TICK_S = 0.0165
HEADER = struct.Struct("<IId")
WARMUP_TICK_COUNT = 1200
LOCAL_ADDRESS, REFLECTOR_ADDRESS = "192.0.2.1", "192.0.2.2"
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


@dataclass
class Connection:
    stream: socket.socket
    buffer: bytearray = field(default_factory=bytearray)

    def count_unacknowledged_bytes(self) -> int:
        return len(self.buffer) + int.from_bytes(fcntl.ioctl(self.stream, termios.TIOCOUTQ, bytes(4)), "little")

    def flush_buffer(self) -> None:
        try:
            del self.buffer[: self.stream.send(self.buffer)]
        except BlockingIOError:
            return


def create_link(mtu: int) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"wide0", IFF_TUN_NO_PI))
    subprocess.run(["ip", "address", "add", LOCAL_ADDRESS, "peer", REFLECTOR_ADDRESS, "dev", "wide0"], check=True)
    subprocess.run(["ip", "link", "set", "wide0", "up", "mtu", str(mtu), "txqueuelen", "10000"], check=True)
    return descriptor


def reflect_packets(descriptor: int, delay_s: float, loss_probability: float) -> None:
    """Returns each packet to its sender, with the two addresses exchanged."""
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        if select.select([descriptor], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            packet = os.read(descriptor, 1 << 16)
            if random.random() >= loss_probability:
                queue.append((time.monotonic() + delay_s, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def open_connection(listener: socket.socket, congestion_control: str) -> Connection:
    stream = socket.socket()
    stream.setblocking(False)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control.encode())
    stream.connect_ex((REFLECTOR_ADDRESS, listener.getsockname()[1]))
    return Connection(stream)


def measure_delays(options: argparse.Namespace) -> list[list[float]]:
    """Returns the delay of each frame of each path, in seconds."""
    listener = socket.create_server((LOCAL_ADDRESS, 0), backlog=4096)
    selector = selectors.DefaultSelector()
    selector.register(listener, selectors.EVENT_READ)
    paths = [
        [open_connection(listener, options.congestion_control) for _ in range(options.connections)]
        for _ in range(options.paths)
    ]
    delays = [[5.0] * options.ticks for _ in paths]
    start = time.monotonic() + 1
    for tick in range(options.ticks + 100):
        while (timeout := start + tick * TICK_S - time.monotonic()) > 0:
            for key, _ in selector.select(timeout):
                if key.data is None:
                    stream = listener.accept()[0]
                    selector.register(stream, selectors.EVENT_READ, Connection(stream))
                    continue
                key.data.buffer += key.data.stream.recv(1 << 17)
                while len(key.data.buffer) >= options.frame_bytes:
                    path_index, frame_index, sent_at = HEADER.unpack_from(key.data.buffer)
                    del key.data.buffer[: options.frame_bytes]
                    if frame_index < options.ticks:
                        delays[path_index][frame_index] = time.monotonic() - sent_at
        for path_index, path in enumerate(paths):
            if options.rotation_ticks:
                connection = path[(tick + 37 * path_index) // options.rotation_ticks % len(path)]
            else:
                connection = min(path, key=Connection.count_unacknowledged_bytes)
            connection.buffer += HEADER.pack(path_index, tick, time.monotonic()).ljust(options.frame_bytes)
            for connection in path:
                if connection.buffer:
                    connection.flush_buffer()
    return [path[WARMUP_TICK_COUNT:] for path in delays]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--congestion-control", default="bbr")
    parser.add_argument("--connections", type=int, default=1, help="for each path")
    parser.add_argument("--rotation-ticks", type=int, help="default: use the one with the least unacknowledged bytes")
    parser.add_argument("--paths", type=int, default=8)
    parser.add_argument("--ticks", type=int, default=10_000)
    parser.add_argument("--frame-bytes", type=int, default=66_000)
    parser.add_argument("--one-way-ms", type=float, default=100)
    parser.add_argument("--loss-probability", type=float, default=0.001)
    parser.add_argument("--mtu", type=int, default=60_000)
    options = parser.parse_args()
    link = (create_link(options.mtu), options.one_way_ms / 1000, options.loss_probability)
    multiprocessing.get_context("fork").Process(target=reflect_packets, args=link, daemon=True).start()
    excesses: list[float] = []
    for first, second in combinations(measure_delays(options), 2):
        # A frame is applied once either copy of it and of every earlier frame has arrived.
        arrivals = (index * TICK_S + min(pair) for index, pair in enumerate(zip(first, second, strict=True)))
        excesses += (
            1000 * (applied_at - index * TICK_S) - options.one_way_ms
            for index, applied_at in enumerate(accumulate(arrivals, max))
        )
    excesses.sort()
    quantiles = " / ".join(f"{excesses[int(share * len(excesses))]:.0f}" for share in (0.5, 0.9, 0.99, 0.999))
    late_share = sum(excess > 50 for excess in excesses) / len(excesses)
    print(f"ms at p50 / p90 / p99 / p99.9: {quantiles}; over 50 ms: {late_share:.2%}")


if __name__ == "__main__":
    main()

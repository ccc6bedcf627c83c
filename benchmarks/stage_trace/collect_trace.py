#!/usr/bin/env python3
"""The part of the stage trace that runs on each machine. It needs only the standard library.

serve-clock answers the clock probes of all samplers, without authentication. sample records clock probes, and the CPU,
disk and TCP counters. pack compresses the last seconds of a replica's trace and of its samples, for analyze_trace.py.
"""

import argparse
import contextlib
import itertools
import json
import select
import socket
import struct
import time
from pathlib import Path

from trace_format import Trace, read_raw_trace, write_packed_trace

PROBE_INTERVAL_S = 0.2
PROBES_PER_SAMPLE = 5
# The clock probes of this much time before the window are packed too.
CLOCK_MARGIN_US = 15_000_000
TCP_COUNTERS = ["OutSegs", "RetransSegs", "TCPTimeouts", "TCPLossProbes"]
STEAL_INDEX = 7


def read_clock_us() -> int:
    return time.monotonic_ns() // 1000


def read_wall_offset_us() -> int:
    return time.time_ns() // 1000 - read_clock_us()


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return socket.gethostbyname(host), int(port)


def serve_clock(arguments: argparse.Namespace) -> None:
    """Replies with the wall clock of the start plus the monotonic time since, so no step of the wall clock shows."""
    server, offset_us = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), read_wall_offset_us()
    server.bind(arguments.address)
    while True:
        request, address = server.recvfrom(64)
        with contextlib.suppress(OSError):
            server.sendto(request[:8] + struct.pack("<Q", read_clock_us() + offset_us), address)


def read_threads(trace_path: Path | None) -> dict[str, list[int]]:
    """Returns the microseconds running and in the run queue, by the thread names of the traced process."""
    if trace_path is None or not trace_path.exists():
        return {}
    with trace_path.open("rb") as file:
        pid = json.loads(file.readline() or "{}").get("pid")
    totals: dict[str, list[int]] = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):  # The thread has exited.
            run_ns, queue_ns = map(int, (task / "schedstat").read_text().split()[:2])
            total = totals.setdefault((task / "comm").read_text().strip(), [0, 0])
            total[:] = total[0] + run_ns // 1000, total[1] + queue_ns // 1000
    return totals


def read_cpu_ticks() -> list[int]:
    """Returns user, nice, system, idle, iowait, irq, softirq and steal."""
    with open("/proc/stat") as file:
        return [int(field) for field in file.readline().split()[1:9]]


def read_tcp_counters() -> list[int]:
    counters: dict[str, int] = {}
    for path in ("/proc/net/snmp", "/proc/net/netstat"):
        lines = [line.split() for line in Path(path).read_text().splitlines() if line.startswith("Tcp")]
        for names, values in zip(lines[::2], lines[1::2], strict=True):
            counters.update(zip(names[1:], map(int, values[1:]), strict=True))
    return [counters.get(name, 0) for name in TCP_COUNTERS]


def read_disks() -> dict[str, list[int]]:
    """Returns the writes, the written sectors and the busy milliseconds of each device that has been written."""
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {row[2]: [int(row[7]), int(row[9]), int(row[12])] for row in rows if int(row[7]) > 0}


def record_samples(arguments: argparse.Namespace) -> None:
    """Each row has its kind and its monotonic time first."""
    client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    next_time_s = time.monotonic()
    end_time_s = next_time_s + arguments.duration_s
    with open(arguments.output, "w") as output:
        for round_index in itertools.takewhile(lambda _: time.monotonic() < end_time_s, itertools.count()):
            late_us = int((time.monotonic() - next_time_s) * 1e6)
            print(json.dumps(["steal", read_clock_us(), read_cpu_ticks()[STEAL_INDEX], late_us]), file=output)
            if round_index % PROBES_PER_SAMPLE == 0:
                counters = {"cpu": read_cpu_ticks(), "tcp": read_tcp_counters(), "disks": read_disks()}
                row = ["counters", read_clock_us(), counters | {"threads": read_threads(arguments.trace)}]
                print(json.dumps(row), file=output, flush=True)
            if arguments.clock:
                with contextlib.suppress(OSError):
                    client.sendto(struct.pack("<Q", read_clock_us()), arguments.clock)
            next_time_s = max(next_time_s + PROBE_INTERVAL_S, time.monotonic())
            while (timeout_s := next_time_s - time.monotonic()) > 0:
                if select.select([client], [], [], timeout_s)[0] and len(reply := client.recv(64)) == 16:
                    sent_us, server_us = struct.unpack("<QQ", reply)
                    print(json.dumps(["clock", sent_us, server_us - sent_us, read_clock_us() - sent_us]), file=output)


def pack_window(arguments: argparse.Namespace) -> None:
    start_us = read_clock_us() - int(arguments.last_s * 1e6)
    trace = Trace({"wall_offset_us": read_wall_offset_us()})
    if arguments.trace:
        trace = read_raw_trace(arguments.trace, start_us)
    if arguments.samples:
        rows = map(json.loads, arguments.samples.read_text().split("\n")[:-1])
        recent_rows = (row for row in rows if row[1] >= start_us - (CLOCK_MARGIN_US if row[0] == "clock" else 0))
        trace.samples = sorted(recent_rows, key=lambda row: row[:2])
    write_packed_trace(trace, arguments.output)
    print(f"{len(trace.batches)} batches, {arguments.output.stat().st_size // 1024} KiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("serve-clock")
    command.add_argument("address", type=parse_address, help="HOST:PORT")
    command.set_defaults(run=serve_clock)
    command = commands.add_parser("sample")
    command.add_argument("--trace", type=Path, help="the replica's trace file, which names its process")
    command.add_argument("--clock", type=parse_address, help="HOST:PORT of serve-clock")
    command.add_argument("--duration-s", type=float, default=7200)
    command.add_argument("--output", type=Path, required=True)
    command.set_defaults(run=record_samples)
    command = commands.add_parser("pack")
    command.add_argument("--trace", type=Path)
    command.add_argument("--samples", type=Path)
    command.add_argument("--last-s", type=float, required=True, help="the length of the window, which ends now")
    command.add_argument("--output", type=Path, required=True)
    command.set_defaults(run=pack_window)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()

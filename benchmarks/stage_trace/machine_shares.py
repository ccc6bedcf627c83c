"""How each machine spent the window: computing, waiting for a core, in syncs or in long turns."""

import statistics
from collections import defaultdict
from typing import Any

from trace_format import Kind, MachineEvent
from traced_cluster import Machine, Window

THREAD_NAMES = ("engine", "peer", "client", "log", "cold-read", "checkpoint")
TCP_RATE_NAMES = ("TCP segments/s", "TCP retransmits/s", "TCP timeouts/s", "TCP loss probes/s")
INTERVAL_NAMES = ("batch interval", "broadcast tick", "wide-area tick", "heartbeat tick")
SECTOR_BYTES = 512
Shares = dict[str, float]


def subtract_counters(last: list[int], first: list[int]) -> list[int]:
    return [end - start for end, start in zip(last, first, strict=True)]


def compute_counter_shares(first: dict[str, Any], last: dict[str, Any], elapsed_us: int) -> Shares:
    shares: Shares = {}
    user, nice, system, idle, iowait, irq, softirq, steal = ticks = subtract_counters(last["cpu"], first["cpu"])
    threads = {
        name: [100 * time_us / elapsed_us for time_us in subtract_counters(times, first["threads"].get(name, [0, 0]))]
        for name, times in last["threads"].items()
    }
    if replica_percent := sum(running for running, _ in threads.values()):
        for name in THREAD_NAMES:
            shares[f"{name} run"], shares[f"{name} queued"] = threads.pop(name, (0.0, 0.0))
        shares["engine waiting for input"] = 100 - shares["engine run"] - shares["engine queued"]
        shares["other threads run"] = float(sum(running for running, _ in threads.values()))
        shares["outside the replica, run"] = 1e6 * (user + nice + system + irq + softirq) / elapsed_us - replica_percent
    groups = {"user": user + nice, "system": system, "irq": irq + softirq, "idle": idle + iowait, "steal": steal}
    shares |= {name: 100 * count / max(sum(ticks), 1) for name, count in groups.items()}
    for name, count in zip(TCP_RATE_NAMES, subtract_counters(last["tcp"], first["tcp"]), strict=True):
        shares[name] = 1e6 * count / elapsed_us
    disks = [subtract_counters(counts, first["disks"].get(name, counts)) for name, counts in last["disks"].items()]
    _, sector_count, busy_ms = max(disks, key=lambda counts: counts[1], default=[0, 0, 0])
    return shares | {"disk MB/s": sector_count * SECTOR_BYTES / elapsed_us, "disk busy": 1e5 * busy_ms / elapsed_us}


def compute_event_shares(machine: Machine, window: Window) -> Shares:
    events: dict[tuple[int, int], list[MachineEvent]] = defaultdict(list)
    for event in machine.machine_events:
        if window[0] <= machine.convert_time(event.time_us) <= window[1]:
            events[event.kind, event.hop].append(event)
    shares: Shares = {}
    for hop, name in enumerate(("log", "remote log")):
        if len(totals := events[Kind.SYNC_TOTAL, hop]) >= 2:
            elapsed_us = totals[-1].time_us - totals[0].time_us
            shares[f"{name}: in write and sync"] = 100 * (totals[-1].duration_us - totals[0].duration_us) / elapsed_us
            shares[f"{name}: syncs/s"] = 1e6 * (totals[-1].value - totals[0].value) / elapsed_us
            durations_us = [event.duration_us for event in events[Kind.SLOW_SYNC, hop]]
            shares[f"{name}: longest sync over 8 ms"] = max(durations_us, default=0) / 1e3
    turns, window_us = events[Kind.SLOW_TURN, 0], window[1] - window[0]
    shares["in turns over 8 ms"] = 100 * sum(turn.duration_us for turn in turns) / window_us
    shares["in turns over 8 ms, computing"] = 100 * sum(turn.value for turn in turns) / window_us
    shares["longest turn over 8 ms"] = max((turn.duration_us for turn in turns), default=0) / 1e3
    shares["dropped trace records"] = sum(event.value for event in events[Kind.DROPPED, 0])
    for hop, name in enumerate(INTERVAL_NAMES):
        if intervals := events[Kind.INTERVAL, hop]:
            shares[f"{name}, ms"] = statistics.mean(event.value for event in intervals) / 1e3
    return shares


def compute_shares(machine: Machine, window: Window) -> Shares:
    """Returns thread and disk times in percent of the window, and machine times in percent of all cores."""
    shares: Shares = {}
    rows = [row for row in machine.samples["counters"] if window[0] <= machine.convert_time(row[0]) <= window[1]]
    if len(rows) >= 2:
        (start_us, first), (end_us, last) = rows[0], rows[-1]
        shares = compute_counter_shares(first, last, end_us - start_us)
        delays_us = [row[2] for row in machine.samples["steal"] if start_us <= row[0] <= end_us]
        shares["sampler's latest wakeup, ms"] = max(delays_us, default=0) / 1e3
    return shares if machine.replica is None else shares | compute_event_shares(machine, window)

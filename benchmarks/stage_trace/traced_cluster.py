"""The traces of all machines, on one clock."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from trace_format import HOP_ROLES, Event, Kind, Position, read_trace

PEAK_ROUND_TRIPS = (
    "us-east:us-west=65,us-east:eu=85,us-east:ap=160,us-east:sa=115,us-west:eu=145,"
    "us-west:ap=105,us-west:sa=175,eu:ap=225,eu:sa=205,ap:sa=260"
)
CLOCK_BUCKET_US = 4_000_000
MAX_CLOCK_EXCESS_US = 800
MIN_ROLE_EVENT_COUNT = 5
ROLES = ("origin", "hub", "relay", "mirror", "forwarder")
TICK_MS = 10
# The first and the last microsecond on the common clock.
Window = tuple[int, int]


def find_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(int(len(values) * fraction), len(values) - 1)] if values else float("nan")


class Machine:
    """The events of `batches` are on the common clock. A machine without a replica has only samples."""

    def __init__(self, path: Path) -> None:
        trace = read_trace(path)
        self.header, self.batches, self.machine_events = trace.header, trace.batches, trace.machine_events
        self.name: str = trace.header.get("name", path.parent.name)
        self.replica: int | None = trace.header.get("replica")
        self.region: str = trace.header.get("region", "")
        self.samples: dict[str, list[list[Any]]] = defaultdict(list)
        for kind, *fields in trace.samples:
            self.samples[kind].append(fields)
        self._fit_clock()
        self._steal_times = [self.convert_time(row[0]) for row in self.samples["steal"]]
        role_counts: Counter[str] = Counter()
        for events in self.batches.values():
            offset_us = self.convert_time(events[0].time_us) - events[0].time_us
            events[:] = [Event(event.time_us + offset_us, *event[1:]) for event in events]
            role_counts.update(HOP_ROLES[event.hop] for event in events if event.kind == Kind.READ)
            role_counts.update("origin" for event in events if event.kind == Kind.CUT)
        self.roles = [role for role in ROLES if role_counts[role] >= MIN_ROLE_EVENT_COUNT]
        self.roles = self.roles or ["generator" if self.replica is None else "leaf"]

    def _fit_clock(self) -> None:
        """Keeps the probe with the shortest round trip of each bucket, unless that too has waited in a queue."""
        buckets: dict[int, tuple[int, int, int]] = {}
        for sent_us, forward_us, round_trip_us in self.samples["clock"]:
            probe = (round_trip_us, sent_us, forward_us - round_trip_us // 2)
            buckets[sent_us // CLOCK_BUCKET_US] = min(probe, buckets.get(sent_us // CLOCK_BUCKET_US, probe))
        round_trips_us = [probe[0] for probe in buckets.values()]
        limit_us = max(min(round_trips_us, default=0) + MAX_CLOCK_EXCESS_US, find_quantile(round_trips_us, 0.33))
        points = sorted(probe[1:] for probe in buckets.values() if probe[0] <= limit_us)
        self.has_clock_probes = bool(points)
        self._clock_times = [time_us for time_us, _ in points] or [0]
        self.clock_offsets: list[int] = [offset_us for _, offset_us in points] or [self.header["wall_offset_us"]]

    def convert_time(self, time_us: int) -> int:
        times, offsets = self._clock_times, self.clock_offsets
        index = bisect.bisect(times, time_us)
        if index in (0, len(times)):
            return time_us + offsets[min(index, len(times) - 1)]
        fraction = (time_us - times[index - 1]) / (times[index] - times[index - 1])
        return time_us + offsets[index - 1] + int(fraction * (offsets[index] - offsets[index - 1]))

    def measure_steal_ms(self, start_us: int, end_us: int) -> int:
        """Returns the steal time of all cores in the sampling periods that overlap the interval."""
        rows = self.samples["steal"]
        first, last = bisect.bisect(self._steal_times, start_us) - 1, bisect.bisect(self._steal_times, end_us)
        return TICK_MS * int(rows[min(last, len(rows) - 1)][1] - rows[max(first, 0)][1]) if rows else 0


class TracedCluster:
    def __init__(self, machines: list[Machine], round_trips: str) -> None:
        """`round_trips` has the syntax of `latchdb bench run --round-trip-ms`."""
        self.machines = machines
        self.replicas = {machine.replica: machine for machine in machines if machine.replica is not None}
        self.regions = sorted({machine.region for machine in self.replicas.values()})
        self.delays_us: dict[tuple[str, str], int] = defaultdict(int)
        for item in (PEAK_ROUND_TRIPS if round_trips == "peak" else round_trips).split(","):
            pair, _, round_trip_ms = item.rpartition("=")
            for first, second in [pair.split(":")] if pair else map(list, itertools.combinations(self.regions, 2)):
                self.delays_us[first, second] = self.delays_us[second, first] = int(float(round_trip_ms) * 500)

    def get_delay_us(self, source: int, destination: int) -> int:
        return self.delays_us[self.replicas[source].region, self.replicas[destination].region]

    def is_remote(self, source: int, destination: int) -> bool:
        return self.replicas[source].region != self.replicas[destination].region

    def get_events(self, replica: int, position: Position) -> Sequence[Event]:
        return self.replicas[replica].batches.get(position, ()) if replica in self.replicas else ()

    def find_load_window(self, skip_s: float, duration_s: float) -> Window | None:
        """Returns up to `duration_s` of the last period of load, without its first `skip_s` and its last second."""
        sizes: Counter[int] = Counter()
        for machine in self.replicas.values():
            for event in itertools.chain.from_iterable(machine.batches.values()):
                if event.kind == Kind.CUT and event.value:
                    sizes[event.time_us // 1_000_000] += event.value
        min_size = find_quantile(list(sizes.values()), 0.75) / 5
        periods: list[list[int]] = []
        for second in sorted(second for second, size in sizes.items() if size >= min_size):
            if not periods or second > periods[-1][1] + 2:
                periods.append([second, second])
            periods[-1][1] = second
        if not periods:
            return None
        first, last = next((period for period in periods[::-1] if period[1] - period[0] > skip_s + 3), periods[-1])
        return int(max(first + 1 + skip_s, last + 1 - duration_s) * 1e6), (last - 1) * 1_000_000

"""Open-loop probes that time acknowledgements and answers in each region, through the Python library."""

import asyncio
import itertools
import math
import time
from collections.abc import Awaitable, Iterable, Sequence
from dataclasses import dataclass, field

from measure_repair import PEAK_ROUND_TRIPS_MS, REGION_NAMES, JsonObject

import latchdb

ANSWER_TIMEOUT_S = 15
PROBE_SCHEMA = """
[keyspaces.probe_wins]
type = "tally(1)"
survives = "region"
triggers.probe_prize = { at_least = 1, groups = ["payer"] }

[keyspaces.probe_rounds]
type = "slots(1)"
survives = "region"

[keyspaces.probe_best]
type = "max"
"""
ROUND_TRIPS_MS = {
    frozenset({region, other}): round_trip_ms
    for index, (region, round_trips_ms) in enumerate(zip(REGION_NAMES, PEAK_ROUND_TRIPS_MS, strict=False))
    for other, round_trip_ms in zip(REGION_NAMES[index + 1 :], round_trips_ms, strict=True)
}


def compute_floor_ms(origin: str, reader: str) -> float:
    """Returns the network's delay from the region `origin`, through one of its two nearest regions, to `reader`."""

    def get_delay_ms(source: str, destination: str) -> float:
        return ROUND_TRIPS_MS.get(frozenset({source, destination}), 0) / 2

    mirrors = sorted(set(REGION_NAMES) - {origin}, key=lambda mirror: get_delay_ms(origin, mirror))[:2]
    return min(get_delay_ms(origin, mirror) + get_delay_ms(mirror, reader) for mirror in mirrors)


def list_ordinary_replicas(replicas: Sequence[JsonObject], regions: Sequence[str]) -> list[JsonObject]:
    """Clients connect to no spanning member."""
    return [replica for replica in replicas if replica["region"] in regions and not replica.get("spanning")]


def compute_percentile(samples: Iterable[float], percent: float) -> float:
    ordered = sorted(samples)
    return ordered[math.ceil(percent / 100 * len(ordered)) - 1]


@dataclass
class Sample:
    """A win and a result from one region. Latencies count from `scheduled_time`, and that of a miss is infinite."""

    name: str
    region: str
    scheduled_time: float
    acknowledgement_ms: float = math.inf
    threshold_ms: list[tuple[str, float]] = field(default_factory=list)  # With the region of each observer.
    sealed_ms: list[tuple[str, float]] = field(default_factory=list)

    def get_slowest_ms(self) -> float:
        return max(self.acknowledgement_ms, *(latency for _, latency in self.threshold_ms + self.sealed_ms))

    def list_updates(self) -> list[latchdb.Update]:
        return [latchdb.Tally(f"probe_wins:{self.name}", "match"), latchdb.Fill(f"probe_rounds:{self.name}", 0, "ada")]

    async def read_threshold(self, client: latchdb.AsyncClient, wait_s: float = ANSWER_TIMEOUT_S) -> bool:
        answer = await client.check_at_least(f"probe_wins:{self.name}", 1, wait_seconds=wait_s)
        return self.verify_answer(answer, latchdb.YES)

    async def read_round(self, client: latchdb.AsyncClient, wait_s: float = ANSWER_TIMEOUT_S) -> bool:
        answer = await client.get_final(f"probe_rounds:{self.name}", wait_seconds=wait_s)
        return self.verify_answer(answer, latchdb.Sealed([b"ada"]))

    def verify_answer(self, answer: object, expected: object) -> bool:
        """Returns whether `answer` is decided."""
        if answer not in (expected, latchdb.NOT_YET_KNOWN):
            raise RuntimeError(f"wrong answer for probe {self.name}: expected {expected}, got {answer}")
        return answer == expected

    async def measure_request(self, request: Awaitable[bool | None]) -> float:
        try:
            return math.inf if await request is False else 1000 * (time.monotonic() - self.scheduled_time)
        except (latchdb.CommandError, latchdb.BatchError):
            return math.inf


class Prober:
    def __init__(self, replicas: Sequence[JsonObject], probes_per_s: float) -> None:
        self.replicas, self.probes_per_s = replicas, probes_per_s
        self.serial_numbers = itertools.count()
        self.clients: list[latchdb.AsyncClient] = []

    def connect_replicas(self, replicas: Iterable[JsonObject]) -> latchdb.AsyncClient:
        self.clients.append(latchdb.AsyncClient([replica["resp_address"] for replica in replicas]))
        return self.clients[-1]

    def connect_region(self, region: str) -> latchdb.AsyncClient:
        return self.connect_replicas(list_ordinary_replicas(self.replicas, [region]))

    async def close_clients(self) -> None:
        await asyncio.gather(*(client.close() for client in self.clients))

    def create_sample(self, region: str, scheduled_time: float) -> Sample:
        return Sample(str(next(self.serial_numbers)), region, scheduled_time)

    async def collect_samples(self, regions: Sequence[str], duration_s: float, observes: bool = True) -> list[Sample]:
        """Writes in each of `regions` in turn, and with `observes`, awaits the answers at all their ordinary replicas."""
        writers = {region: self.connect_region(region) for region in regions}
        observers = [
            (replica["region"], self.connect_replicas([replica]))
            for replica in list_ordinary_replicas(self.replicas, regions if observes else [])
        ]

        async def complete_sample(sample: Sample) -> Sample:
            sample.acknowledgement_ms, threshold_ms, sealed_ms = await asyncio.gather(
                sample.measure_request(writers[sample.region].submit_updates(sample.list_updates())),
                asyncio.gather(*(sample.measure_request(sample.read_threshold(client)) for _, client in observers)),
                asyncio.gather(*(sample.measure_request(sample.read_round(client)) for _, client in observers)),
            )
            observer_regions = [region for region, _ in observers]
            sample.threshold_ms = list(zip(observer_regions, threshold_ms, strict=True))
            sample.sealed_ms = list(zip(observer_regions, sealed_ms, strict=True))
            return sample

        # These open the connections.
        await asyncio.gather(*(complete_sample(self.create_sample(region, time.monotonic())) for region in regions))
        start, tasks = time.monotonic(), []
        for index in range(round(duration_s * self.probes_per_s)):
            sample = self.create_sample(regions[index % len(regions)], start + index / self.probes_per_s)
            await asyncio.sleep(sample.scheduled_time - time.monotonic())
            tasks.append(asyncio.create_task(complete_sample(sample)))
        return await asyncio.gather(*tasks)

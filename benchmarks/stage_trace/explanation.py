"""Prints the mean stages of typical and of slow samples, and the machines that cause the slowest ones."""

import bisect
import itertools
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from machine_shares import Shares
from trace_format import Kind, Position, find_event
from traced_cluster import Machine, TracedCluster

SLOWEST_BAND = "slowest 1%"
BANDS = {"p45-55": (0.45, 0.55), "p89-91": (0.89, 0.91), "p98.5-99.5": (0.985, 0.995), SLOWEST_BAND: (0.99, 1)}
MAX_BAND_SAMPLES = 30_000
MIN_PRINTED_MEAN_MS = 0.05
RANKING_LENGTH = 12
RANKING_SHARES = ("steal", "idle", "engine run", "engine queued")


class Stage(NamedTuple):
    """`label` starts with two digits that order the table. `replica` is None for a delay that no machine causes."""

    label: str
    duration_us: int
    replica: int | None
    role: str
    end_us: int
    sender: int | None = None


class Mark(NamedTuple):
    """The end of a stage that starts at the previous mark."""

    label: str
    end_us: int
    replica: int | None
    role: str
    sender: int | None = None


class Sample(NamedTuple):
    total_us: int
    weight: int
    list_stages: Callable[[], list[Stage]]
    position: Position | None = None


@dataclass
class Cause:
    """What one machine contributes to the slowest samples. Every figure is weighted by a sample's share of them."""

    share: float = 0
    duration_ms: float = 0
    steal_ms: float = 0
    roles: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    labels: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    seconds: set[int] = field(default_factory=set)


def convert_marks(start_us: int, marks: Sequence[Mark]) -> list[Stage]:
    starts = [start_us, *(mark.end_us for mark in marks)]
    return [
        Stage(label, end_us - previous_us, replica, role, end_us, sender)
        for (label, end_us, replica, role, sender), previous_us in zip(marks, starts, strict=False)
    ]


def print_table(title: str, columns: list[str], rows: Sequence[Sequence[object]]) -> None:
    cells = [columns] + [[f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row] for row in rows]
    widths = [max(len(row[index]) for row in cells) for index in range(len(columns))]
    print(f"\n{title}")
    for row in cells:
        print(" ", row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:]), sep="  ")


def select_band(samples: list[Sample], low: float, high: float) -> list[Sample]:
    """Returns the sorted `samples` between two weighted quantiles, and at least one."""
    sums = list(itertools.accumulate(sample.weight for sample in samples))
    return samples[bisect.bisect_left(sums, low * sums[-1]) : bisect.bisect_left(sums, high * sums[-1]) + 1]


def find_quantile_ms(samples: list[Sample], fraction: float) -> float:
    return select_band(samples, fraction, fraction)[0].total_us / 1e3


def find_cause(cluster: TracedCluster, stage: Stage, position: Position | None) -> tuple[int, str]:
    """A network stage counts against its sender if most other receivers of that batch were late too."""
    replica, sender = stage.replica, stage.sender
    assert replica is not None
    if sender is not None and cluster.is_remote(sender, replica):
        return replica, "link"
    if sender is not None and position:
        delays_us = [
            read.time_us - written.time_us - cluster.get_delay_us(sender, written.peer)
            for written in cluster.get_events(sender, position)
            if written.kind == Kind.WRITTEN and written.peer != replica
            if (read := find_event(cluster.get_events(written.peer, position), Kind.READ, written.hop, sender))
        ]
        if delays_us and statistics.median(delays_us) > stage.duration_us / 2:
            return sender, "sender"
    return replica, "reader" if stage.role in ("leaf", "member") else stage.role


def print_causes(cluster: TracedCluster, causes: dict[int, Cause], shares: dict[Machine, Shares]) -> None:
    ranking = sorted(causes.items(), key=lambda item: -item[1].share)
    rows = []
    for replica, cause in ranking[:RANKING_LENGTH]:
        machine = cluster.replicas[replica]
        row = [f"{machine.name} {machine.region} {'+'.join(machine.roles)}", 100 * cause.share]
        row += [max(weights, key=weights.__getitem__) for weights in (cause.roles, cause.labels)]
        row += [cause.duration_ms / cause.share, cause.steal_ms / cause.share, len(cause.seconds)]
        rows.append(row + [shares[machine].get(name, "") for name in RANKING_SHARES])
    columns = ["machine", "% of slowest", "as", "main stage", "its ms", "steal ms then", "seconds"]
    print_table(
        "Machines with the largest stage of the slowest 1%", columns + [f"{name} %" for name in RANKING_SHARES], rows
    )
    roles: Counter[str] = Counter()
    for cause in causes.values():
        roles.update(cause.roles)
    print("  By role:", ", ".join(f"{role} {share:.0%}" for role, share in roles.most_common()))
    top_shares = (f"{sum(cause.share for _, cause in ranking[:count]):.0%}" for count in (1, 5, 20))
    print(f"  The first 1, 5 and 20 machines have {', '.join(top_shares)}.")


def print_explanation(title: str, cluster: TracedCluster, samples: list[Sample], shares: dict[Machine, Shares]) -> None:
    samples.sort(key=lambda sample: sample.total_us)
    means_ms: dict[str, list[float]] = defaultdict(lambda: [0.0] * len(BANDS))
    largest_percents: dict[str, float] = defaultdict(float)
    causes: dict[int, Cause] = defaultdict(Cause)
    for index, (band_name, limits) in enumerate(BANDS.items()):
        band = select_band(samples, *limits)
        band = band[:: 1 + len(band) // MAX_BAND_SAMPLES]
        band_weight = sum(sample.weight for sample in band)
        for sample in band:
            stages, share = sample.list_stages(), sample.weight / band_weight
            for stage in stages:
                means_ms[stage.label][index] += stage.duration_us * share / 1e3
            if band_name == SLOWEST_BAND:
                stage = max((stage for stage in stages if stage.replica is not None), key=lambda item: item.duration_us)
                replica, role = find_cause(cluster, stage, sample.position)
                steal_ms = cluster.replicas[replica].measure_steal_ms(stage.end_us - stage.duration_us, stage.end_us)
                largest_percents[stage.label] += 100 * share
                cause = causes[replica]
                cause.share += share
                cause.duration_ms += stage.duration_us / 1e3 * share
                cause.steal_ms += steal_ms * share
                cause.roles[role] += share
                cause.labels[stage.label[3:]] += share
                cause.seconds.add(stage.end_us // 1_000_000)
    rows: list[list[object]] = [
        [label[3:], *values, largest_percents[label]]
        for label, values in sorted(means_ms.items())
        if max(map(abs, values)) >= MIN_PRINTED_MEAN_MS
    ]
    rows.append(["total", *(sum(column) for column in zip(*means_ms.values(), strict=True)), 100.0])
    quantiles = (
        f"p{100 * fraction:g} {find_quantile_ms(samples, fraction):.1f}" for fraction in (0.5, 0.9, 0.99, 0.999)
    )
    columns = ["mean ms", *BANDS, "largest stage in % of slowest"]
    print_table(f"{title}: {len(samples)} samples; {', '.join(quantiles)} ms", columns, rows)
    print_causes(cluster, causes, shares)

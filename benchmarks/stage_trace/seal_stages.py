"""The stages of a sealed answer. A sample is one virtual seal at one replica, from its close timestamp to finality.

B is the origin whose watermark reached the reader last, and A is the origin whose timestamp reached B last.
"""

import statistics
from collections import defaultdict

from explanation import Mark, Sample, convert_marks, print_explanation
from machine_shares import Shares
from trace_format import Kind, Position, find_event, get_origin
from traced_cluster import Machine, TracedCluster, Window, find_quantile

# A batch can cross this many seals at once.
MAX_CROSSED_SEAL_COUNT = 40
# Two roundings of packed times.
ORDER_TOLERANCE_US = 20


class SealIndex:
    """The events of every virtual seal."""

    def __init__(self, cluster: TracedCluster) -> None:
        self.cluster = cluster
        self.interval_us: int = next(iter(cluster.replicas.values())).header["seal_interval_us"]
        # By replica and seal, the last batch that it waited for, and the time.
        self.watermarks: dict[tuple[int, int], tuple[Position, int]] = {}
        self.finalities: dict[tuple[int, int], tuple[Position, int]] = {}
        # By region and seal, the time and the origin of the first batch whose watermark has reached it.
        self.first_cuts: dict[tuple[str, int], tuple[int, int]] = {}
        clock_times = defaultdict(list)
        for replica, machine in cluster.replicas.items():
            for position, events in machine.batches.items():
                for time_us, kind, _, _, value in events:
                    if kind == Kind.WATERMARK_REACHED:
                        self.watermarks[replica, value] = position, time_us
                    elif kind == Kind.FINALITY_REACHED:
                        self.finalities[replica, value] = position, time_us
                    elif kind == Kind.WATERMARK_CUT:
                        last_seal, cut = value // self.interval_us, (time_us, replica)
                        for seal in range(last_seal - MAX_CROSSED_SEAL_COUNT, last_seal + 1):
                            self.first_cuts[machine.region, seal] = min(
                                self.first_cuts.get((machine.region, seal), cut), cut
                            )
                    elif kind == Kind.TIMESTAMP_CUT:
                        clock_times[value // self.interval_us].append(time_us - value % self.interval_us)
        self.close_times = {seal: int(statistics.median(times)) for seal, times in clock_times.items()}

    def _list_delivery_marks(self, order: int, name: str, replica: int, position: Position, span: Window) -> list[Mark]:
        """`span` runs from the commit of the batch at `position` until `replica` has applied it."""
        source, (commit_us, end_us) = get_origin(position), span
        read = find_event(self.cluster.get_events(replica, position), Kind.CROSSING_READ)
        arrival_us = commit_us + self.cluster.get_delay_us(source, replica)
        read_us = min(read.time_us, end_us) if read and source != replica else arrival_us
        return [
            Mark(f"{order} one-way delay to {name}", arrival_us, None, "delay"),
            Mark(f"{order + 1} broadcast to {name}, beyond that delay", read_us, replica, f"path to {name}"),
            Mark(f"{order + 2} {name}: read to applied (gaps, remote log)", end_us, replica, name),
        ]

    def _list_first_leg_marks(self, seal: int, origin: int, cut_us: int) -> list[Mark]:
        """Returns the marks until B, which is `origin`, cuts its batch at `cut_us`, or none if an event is missing."""
        leader, leader_cut_us = origin, cut_us
        # An origin that is behind announces the watermark of a peer. The path then leads to the first peer that had it.
        if (origin, seal) not in self.watermarks or self.watermarks[origin, seal][1] > cut_us + ORDER_TOLERANCE_US:
            leader_cut_us, leader = self.first_cuts.get((self.cluster.replicas[origin].region, seal), (cut_us, origin))
        if (leader, seal) not in self.watermarks:
            return []
        position, reached_us = self.watermarks[leader, seal]
        first = get_origin(position)
        events = self.cluster.get_events(first, position)
        cut, commit = find_event(events, Kind.TIMESTAMP_CUT), find_event(events, Kind.CROSSING_COMMIT)
        if not (cut and commit and reached_us <= leader_cut_us + ORDER_TOLERANCE_US):
            return []
        crossing_us = cut.time_us - (cut.value - seal * self.interval_us)
        return [
            Mark("10 A: its hybrid clock trails the median origin's", crossing_us, first, "A"),
            Mark("11 A: waits for its next batch", cut.time_us, first, "A"),
            Mark("12 A: commit", commit.time_us, first, "A"),
            *self._list_delivery_marks(20, "B", leader, position, (commit.time_us, reached_us)),
            Mark("29 B: waits for its next batch", leader_cut_us, leader, "B"),
            Mark("30 B is behind, and trails its region's first origin", cut_us, origin, "B"),
        ]

    def find_sample(self, reader: int, seal: int) -> Sample | None:
        position, final_us = self.finalities[reader, seal]
        origin = get_origin(position)
        events = self.cluster.get_events(origin, position)
        cut, commit = find_event(events, Kind.WATERMARK_CUT), find_event(events, Kind.CROSSING_COMMIT)
        if not (cut and commit):
            return None
        marks = self._list_first_leg_marks(seal, origin, cut.time_us)
        marks = marks or [Mark("31 path to B not resolved", cut.time_us, origin, "B")]
        marks.append(Mark("32 B: commit", commit.time_us, origin, "B"))
        marks += self._list_delivery_marks(40, "reader", reader, position, (commit.time_us, final_us))
        return Sample(final_us - self.close_times[seal], 1, lambda: convert_marks(self.close_times[seal], marks))


def explain_seals(cluster: TracedCluster, window: Window, shares: dict[Machine, Shares]) -> None:
    index = SealIndex(cluster)
    samples = defaultdict(list)
    for reader, seal in index.finalities:
        if window[0] <= index.close_times.get(seal, 0) < window[1] and (sample := index.find_sample(reader, seal)):
            samples[cluster.replicas[reader].region].append(sample)
    if not samples:
        print("\nNo seal lies in the window.")
        return
    print("\nB is the origin whose watermark reached the reader last, and A the origin whose timestamp reached B last.")
    delays_us, regions = cluster.delays_us, cluster.regions
    for region, region_samples in sorted(samples.items()):
        floor_us = max(delays_us[first, second] + delays_us[second, region] for first in regions for second in regions)
        p50_ms, p99_ms = (find_quantile([item.total_us / 1e3 for item in region_samples], rank) for rank in (0.5, 0.99))
        print(f"  Readers in {region}: delays alone {floor_us / 1e3:.0f}, p50 {p50_ms:.0f}, p99 {p99_ms:.0f} ms")
    all_samples = [sample for region_samples in samples.values() for sample in region_samples]
    print_explanation("Close timestamp to finality", cluster, all_samples, shares)

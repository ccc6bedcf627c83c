"""The stages of a threshold answer. A sample is one batch at one replica, and is weighted by the size of the batch.

It runs from the mean submission time of the batch's requests at the origin to the end of the turn that joined its urgent
section, less the one-way delay. It follows the copy that arrived first.
"""

import functools
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from explanation import Mark, Sample, Stage, convert_marks, print_explanation, print_table
from machine_shares import Shares
from trace_format import HOP_ROLES, Event, Hop, Kind, Position, find_event, get_origin
from traced_cluster import Machine, TracedCluster, Window, find_quantile

MAX_PATH_LENGTH = 8
# The hops by which a machine can have received what it sends with each hop.
CAUSE_HOPS: dict[int, Sequence[int]] = {
    Hop.FIRST_RELAY: [Hop.FIRST_HUB],
    Hop.SECOND_RELAY: [Hop.SECOND_HUB],
    Hop.FORWARDER: range(Hop.FORWARDER),
    Hop.LEAF: range(Hop.LEAF),
    Hop.MEMBER: range(Hop.ORIGIN),
    Hop.FETCHER: range(Hop.ORIGIN),
}
FETCH_LABEL = "60 gap: waits for a fetch"
ORIGIN_WAIT_LABELS: dict[int, str] = {Hop.FETCHER: FETCH_LABEL} | dict.fromkeys(
    (Hop.FIRST_HUB, Hop.SECOND_HUB, Hop.MEMBER), "30 origin: broadcast tick"
)
WAIT_LABELS = {"hub": "34 hub: tick", "relay": "42 relay: read to queued", "forwarder": "46 forwarder: read to queued"}
SEND_ORDER = {"origin": 31, "hub": 35, "relay": 43, "forwarder": 47}
NETWORK_ORDER = {"hub": 32, "relay": 40, "forwarder": 45, "leaf": 48, "member": 49, "fetcher": 62}
READER_LABELS = {
    Kind.HANDLED: "70 reader: read to engine",
    Kind.IN_ORDER: "71 reader: waits for earlier batches",
    Kind.REMOTE_START: "72 reader: remote log, waits for its write",
    Kind.REMOTE_END: "73 reader: remote log, write and sync",
    Kind.DURABLE: "74 reader: remote log, sync to engine",
    Kind.APPLIED: "75 reader: apply queue and turn",
}


@dataclass(frozen=True)
class Commit:
    position: Position
    byte_count: int
    request_us: int
    commit_us: int
    stages: list[Stage]


def list_sync_marks(cluster: TracedCluster, position: Position, mirror: int) -> list[Mark]:
    """Returns the marks of the holder whose sync completed the commit, or none if an event is missing."""
    origin = get_origin(position)
    events, held = cluster.get_events(origin, position), cluster.get_events(mirror, position)
    steps: list[tuple[str, Event | None, int, int | None]] = [
        ("12 origin log last: waits for the log thread", find_event(events, Kind.LOG_START), origin, None),
        ("13 origin log last: write and sync", find_event(events, Kind.LOG_END), origin, None),
    ]
    if mirror != origin:
        sent, reply = find_event(events, Kind.WRITTEN, Hop.MIRROR, mirror), find_event(held, Kind.WRITTEN, Hop.ORIGIN)
        steps = [
            ("14 mirror last: cut to socket write (or hedge)", sent, origin, None),
            ("15 mirror last: network to mirror", find_event(held, Kind.READ, Hop.MIRROR), mirror, origin),
            ("16 mirror last: waits for engine and log thread", find_event(held, Kind.LOG_START), mirror, None),
            ("17 mirror last: write and sync", find_event(held, Kind.LOG_END), mirror, None),
            ("18 mirror last: sync to socket write", reply, mirror, None),
            ("19 mirror last: network to origin", find_event(events, Kind.READ, Hop.ORIGIN, mirror), origin, mirror),
        ]
    marks = [
        Mark(label, event.time_us, replica, "origin" if replica == origin else "mirror", sender)
        for label, event, replica, sender in steps
        if event
    ]
    return marks if len(marks) == len(steps) else []


def find_commit(cluster: TracedCluster, position: Position) -> Commit | None:
    origin = get_origin(position)
    events = cluster.get_events(origin, position)
    request, cut, commit = (find_event(events, kind) for kind in (Kind.MEAN_REQUEST, Kind.CUT, Kind.COMMIT))
    if not (request and cut and commit and cut.value):
        return None
    sync_marks = list_sync_marks(cluster, position, commit.peer)
    last_label = "20 origin: commit waits for the engine" if sync_marks else "21 commit, not resolved"
    marks = [
        Mark("10 origin: request waits for the engine", request.time_us + request.value, origin, "origin"),
        Mark("11 origin: waits for the batch cut", cut.time_us, origin, "origin"),
        *sync_marks,
        Mark(last_label, commit.time_us, origin, "origin"),
    ]
    return Commit(position, cut.value, request.time_us, commit.time_us, convert_marks(request.time_us, marks))


def list_path_stages(cluster: TracedCluster, commit: Commit, replica: int, read: Event, depth: int = 0) -> list[Stage]:
    """Returns the stages from the commit to the event `read` at `replica`, or none if an event is missing."""
    hop, sender = read.hop, read.peer
    events = cluster.get_events(sender, commit.position)
    written = find_event(events, Kind.WRITTEN, hop, replica)
    if not written or depth > MAX_PATH_LENGTH:
        return []
    queued = find_event((event for event in reversed(events) if event.time_us <= written.time_us), Kind.QUEUED, hop)
    if not queued:
        return []
    causes = (event for event in events if event.time_us <= queued.time_us and event.hop in CAUSE_HOPS.get(hop, ()))
    cause, wait_us = find_event(causes, Kind.READ), queued.time_us - commit.commit_us
    if sender == get_origin(commit.position):
        role, label = "origin", ORIGIN_WAIT_LABELS.get(hop, "33 origin is hub: both ticks")
        stages = [Stage(label, wait_us, sender, role, queued.time_us)]
    elif cause and cause.hop == Hop.MIRROR:
        role, stages = "supplier", [Stage(FETCH_LABEL, wait_us, replica, "reader", queued.time_us)]
    elif cause and (stages := list_path_stages(cluster, commit, sender, cause, depth + 1)):
        role = "supplier" if hop == Hop.FETCHER else HOP_ROLES[cause.hop]
        label = WAIT_LABELS.get(role, FETCH_LABEL)
        stages.append(Stage(label, queued.time_us - cause.time_us, sender, role, queued.time_us))
    else:
        return []
    send_label = f"{SEND_ORDER.get(role, 61)} {role}: queued to socket write"
    network_label = f"{NETWORK_ORDER[HOP_ROLES[hop]]} network to {HOP_ROLES[hop]}"
    network_label += ", beyond the one-way delay" if cluster.is_remote(sender, replica) else ""
    network_us = read.time_us - written.time_us - cluster.get_delay_us(sender, replica)
    return [
        *stages,
        Stage(send_label, written.time_us - queued.time_us, sender, role, written.time_us),
        Stage(network_label, network_us, replica, HOP_ROLES[hop], read.time_us, sender),
    ]


def list_reader_stages(reader: int, events: Sequence[Event], start_us: int, applied_us: int) -> list[Stage]:
    times = {event.kind: event.time_us for event in reversed(events)}
    durable_us = min(times.get(Kind.DURABLE, applied_us), applied_us)
    marks, previous_us = [], start_us
    for kind, label in READER_LABELS.items():
        is_remote_write = kind in (Kind.REMOTE_START, Kind.REMOTE_END)
        time_us = times.get(kind, durable_us if is_remote_write and Kind.DURABLE in times else previous_us)
        previous_us = max(previous_us, min(time_us, durable_us if is_remote_write else applied_us))
        marks.append(Mark(label, previous_us, reader, "reader"))
    return convert_marks(start_us, marks)


def list_threshold_stages(cluster: TracedCluster, commit: Commit, reader: int, applied_us: int) -> list[Stage]:
    origin, events = get_origin(commit.position), cluster.get_events(reader, commit.position)
    delay_us, start_us, path = cluster.get_delay_us(origin, reader), commit.commit_us, []
    if reader != origin:
        read = find_event(
            (event for event in events if event.hop < Hop.MIRROR and event.time_us <= applied_us), Kind.READ
        )
        start_us = read.time_us if read else applied_us
        is_mirror = not read and find_event(events, Kind.LOG_END)
        label = "67 mirror learns of the commit from a later batch" if is_mirror else "68 path not resolved"
        path = list_path_stages(cluster, commit, reader, read) if read else []
        path = path or [Stage(label, start_us - commit.commit_us - delay_us, reader, "reader", start_us)]
    stages = commit.stages + path + list_reader_stages(reader, events, start_us, applied_us)
    if detour_us := applied_us - commit.request_us - delay_us - sum(stage.duration_us for stage in stages):
        stages.append(Stage("63 detour through another region", detour_us, reader, "reader", applied_us))
    return stages


def print_hop_delays(cluster: TracedCluster, commits: list[Commit]) -> None:
    delays_ms = defaultdict(list)
    for commit in commits:
        for reader in cluster.replicas:
            events = cluster.get_events(reader, commit.position)
            first_reads = {(event.hop, event.peer): event for event in reversed(events) if event.kind == Kind.READ}
            for (hop, sender), read in first_reads.items():
                if written := find_event(cluster.get_events(sender, commit.position), Kind.WRITTEN, hop, reader):
                    name = HOP_ROLES[hop] + (" (other region)" if cluster.is_remote(sender, reader) else "")
                    delays_ms[name].append(
                        (read.time_us - written.time_us - cluster.get_delay_us(sender, reader)) / 1e3
                    )
    rows = [
        [name, len(values), *(find_quantile(values, fraction) for fraction in (0.01, 0.5, 0.9, 0.99))]
        for name, values in sorted(delays_ms.items())
    ]
    title = "Socket write to read for every copy, in ms beyond the one-way delay. A p1 below 0 is a clock error"
    print_table(title, ["to", "count", "p1", "p50", "p90", "p99"], rows)


def explain_thresholds(cluster: TracedCluster, window: Window, shares: dict[Machine, Shares]) -> None:
    commits = [
        commit
        for origin, machine in cluster.replicas.items()
        for position in machine.batches
        if get_origin(position) == origin and (commit := find_commit(cluster, position))
        if window[0] <= commit.request_us < window[1]
    ]
    samples, delays_us = [], defaultdict(list)
    for commit in commits:
        origin = get_origin(commit.position)
        delays_us["request to commit"].append(commit.commit_us - commit.request_us)
        for reader in cluster.replicas:
            events = cluster.get_events(reader, commit.position)
            if applied := find_event(events, Kind.APPLIED):
                total_us = applied.time_us - commit.request_us - cluster.get_delay_us(origin, reader)
                list_stages = functools.partial(list_threshold_stages, cluster, commit, reader, applied.time_us)
                samples.append(Sample(total_us, commit.byte_count, list_stages, commit.position))
                delays_us["other region" if cluster.is_remote(origin, reader) else "same region"].append(total_us)
                if bulk := find_event(events, Kind.BULK_APPLIED):
                    delays_us["bulk section after urgent"].append(bulk.time_us - applied.time_us)
    if not samples:
        print("\nNo sampled batch with updates lies in the window.")
        return
    missing_count = len(commits) * len(cluster.replicas) - len(samples)
    print(
        f"\n{len(commits)} batches; {missing_count} pairs of batch and replica have no apply event, and are left out."
    )
    print_explanation("Threshold excess", cluster, samples, shares)
    for machine in cluster.replicas.values():
        replies = [event.duration_us for event in machine.machine_events if event.kind == Kind.REPLY_DELAY]
        delays_us["answer to the client's thread (not in the totals)"] += replies
    rows = [
        [name, *(find_quantile(values, fraction) / 1e3 for fraction in (0.5, 0.9, 0.99))]
        for name, values in delays_us.items()
    ]
    print_table("Unweighted distributions", ["ms", "p50", "p90", "p99"], rows)
    print_hop_delays(cluster, commits)

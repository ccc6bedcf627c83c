#!/usr/bin/env python3
"""Explains the latency of threshold and sealed answers from the stage traces of one shard's replicas.

Each file is a replica's trace file, or the output of `collect_trace.py pack`. Without clock probes, the machines' wall
clocks must agree to a millisecond. The latencies exclude the clients' connections.
"""

import argparse
import gc
import statistics
import sys
from pathlib import Path

from explanation import print_table
from machine_shares import Shares, compute_shares
from seal_stages import explain_seals
from threshold_stages import explain_thresholds
from traced_cluster import Machine, TracedCluster


def print_shares(cluster: TracedCluster, shares: dict[Machine, Shares]) -> None:
    groups = {"all replicas": list(cluster.replicas.values())}
    for machine in sorted(cluster.machines, key=lambda machine: machine.roles):
        groups.setdefault(machine.roles[0], []).append(machine)
    rows = []
    for name in dict.fromkeys(name for machine in cluster.replicas.values() for name in shares[machine]):
        columns = [[shares[machine][name] for machine in group if name in shares[machine]] for group in groups.values()]
        cells = (f"{statistics.median(values):.1f} ({max(values):.0f})" if values else "" for values in columns)
        rows.append([name, *cells])
    title = "Median (maximum) machine. Threads and syncs in % of the time; user to steal in % of all cores"
    print_table(title, ["", *(f"{role} ({len(group)})" for role, group in groups.items())], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--round-trip-ms", default="0", help="one number, a list of REGION:REGION=MS, or peak")
    parser.add_argument("--window", type=float, nargs=2, help="two Unix times (default: the last period of load)")
    parser.add_argument("--skip-s", type=float, default=3, help="the warm-up that the default window leaves out")
    parser.add_argument("--duration-s", type=float, default=3600, help="the maximum length of the default window")
    arguments = parser.parse_args()
    # The events are millions of small objects without cycles.
    gc.disable()
    cluster = TracedCluster([Machine(path) for path in arguments.files], arguments.round_trip_ms)
    window = cluster.find_load_window(arguments.skip_s, arguments.duration_s)
    if arguments.window:
        window = int(arguments.window[0] * 1e6), int(arguments.window[1] * 1e6)
    if not cluster.replicas or window is None or window[0] >= window[1]:
        sys.exit("the traces have no period of load: record for longer, or lower --trace-sample or --skip-s")
    clocked = [machine for machine in cluster.replicas.values() if machine.has_clock_probes]
    drift_us = max((max(machine.clock_offsets) - min(machine.clock_offsets) for machine in clocked), default=0)
    print(f"{len(cluster.replicas)} replicas; window {window[0] / 1e6:.0f} to {window[1] / 1e6:.0f}")
    print(f"{len(clocked)} have clock probes, whose offsets move by up to {drift_us / 1e3:.1f} ms")
    shares = {machine: compute_shares(machine, window) for machine in cluster.machines}
    explain_thresholds(cluster, window, shares)
    explain_seals(cluster, window, shares)
    print_shares(cluster, shares)


if __name__ == "__main__":
    main()

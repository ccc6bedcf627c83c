#!/usr/bin/env python3
"""Prints the figures of one run: summarize.py OUTPUT_FILE.. (gzip, one for each process)."""

import gzip
import math
import sys
from collections import defaultdict


def format_quantiles(values: list[float], quantiles: tuple[float, ...], digits: int = 0) -> str:
    values = sorted(values)
    return "/".join(f"{values[min(len(values) - 1, int(q * len(values)))]:.{digits}f}" for q in quantiles)


def main() -> None:
    rows: dict[str, list[list[str]]] = defaultdict(list)
    for path in sys.argv[1:]:
        with gzip.open(path, "rt") as file:
            for name, *fields in map(str.split, file):
                rows[name].append(fields)
    if rows["transfer"]:
        times_s = [int(row[1]) / 1000 for row in rows["transfer"]]
        print(f"{len(times_s)} receivers; seconds min/p50/p90/max {format_quantiles(times_s, (0, 0.5, 0.9, 1), 1)}")
        return
    sent_count = sum(int(row[0]) for row in rows["generator"])
    answer_count = int(rows["generator"][0][2]) * len(rows["replica"])
    expected_counts = {
        "threshold": answer_count,
        "sealed": answer_count,
        "home": answer_count // 5,
        "bulk": answer_count,
    }
    latencies = []
    for name in [*expected_counts, "acknowledgement", "query"]:
        values = [float(row[1]) for row in rows[name]]
        values += [math.inf] * (expected_counts.get(name, 0) - len(values))
        latencies.append(f"{name} {format_quantiles(values, (0.5, 0.99, 0.999))}")
    print("  ms p50/p99/p99.9: " + ", ".join(latencies))
    usage = []
    for role in ("", "origin", "inner", "leaf"):
        if replicas := [row for row in rows["replica"] if row[1].startswith(role)]:
            usage.append(f"{role or 'all'} {format_quantiles([float(row[4]) for row in replicas], (0.5, 1), 2)}")
    for name, column, digits in (("stolen", 5, 2), ("join ns", 3, 0), ("segments/s", 6, 0)):
        usage.append(f"{name} {format_quantiles([float(row[column]) for row in rows['replica']], (0.5, 1), digits)}")
    complete_count = sum(int(row[2]) == sent_count for row in rows["replica"])
    acknowledged_count = sum(int(row[1]) for row in rows["generator"])
    print("  cores p50/max: " + ", ".join(usage))
    print(f"  {acknowledged_count} of {sent_count} acknowledged; {complete_count} of {len(rows['replica'])} joined all")


main()

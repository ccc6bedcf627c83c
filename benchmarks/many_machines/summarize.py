#!/usr/bin/env python3
"""Prints the CPU use that the step `cpu` has sampled, over all replica machines."""

import argparse
import sys
from collections import Counter, defaultdict
from pathlib import Path

QUANTILES = (0, 0.5, 0.9, 1)
TICKS_PER_SECOND = 100


def parse_ticks(text: str) -> Counter[str]:
    """Parses the output of `read_ticks` in run_step.sh. `elapsed` is the ticks of one core."""
    ticks: Counter[str] = Counter()
    for line in text.strip().splitlines():
        fields = line.split()
        if fields[0] == "cpu":
            user, nice, system, _idle, _iowait, irq, softirq, steal = map(int, fields[1:9])
            ticks.update({"machine, cores": user + nice + system + irq + softirq, "steal, cores": steal})
        elif fields[0] == "uptime":
            ticks["elapsed"] = round(float(fields[1]) * TICKS_PER_SECOND)
        elif fields[0] == "Tcp:":
            ticks["TCP segments/s"] = (int(fields[10]) + int(fields[11])) * TICKS_PER_SECOND
        elif fields[0] == "Udp:":
            ticks["UDP datagrams/s"] = (int(fields[1]) + int(fields[4])) * TICKS_PER_SECOND
        elif fields[1].startswith("("):
            name, rest = line.split("(", 1)[1].rsplit(")", 1)
            thread_ticks = sum(map(int, rest.split()[11:13]))
            ticks.update({f"thread {name}, cores": thread_ticks, "process, cores": thread_ticks})
    return ticks


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has each machine's output directory")
    parser.add_argument("name", help="the name that the step was given")
    arguments = parser.parse_args()
    rates: dict[str, list[float]] = defaultdict(list)
    for path in arguments.directory.glob(f"*/cpu-{arguments.name}.txt"):
        before, after = map(parse_ticks, path.read_text().split("\n\n"))
        for key in after.keys() - {"elapsed"}:
            rates[key].append((after[key] - before[key]) / (after["elapsed"] - before["elapsed"]))
    if not rates:
        sys.exit(f"no subdirectory of {arguments.directory} has cpu-{arguments.name}.txt")
    for key, values in sorted(rates.items()):
        quantiles = (sorted(values)[min(len(values) - 1, int(fraction * len(values)))] for fraction in QUANTILES)
        print(f"{key}: min / p50 / p90 / max", " / ".join(f"{value:.2f}" for value in quantiles))


if __name__ == "__main__":
    main()

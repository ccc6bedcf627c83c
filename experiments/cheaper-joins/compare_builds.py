#!/usr/bin/env python3
"""Compares builds of `measure_store` on a noisy machine: they alternate on one core, in slices of 20 ms.

Example: compare_builds.py --core 3 before after -- --skip-scans --rate 2000000
"""

import argparse
import os
import select
import signal
import subprocess
import sys

SLICE_S = 0.02


def read_next_lines(processes: list[subprocess.Popen[bytes]], cores: set[int]) -> list[str]:
    """Runs each stopped process until it prints a line. With one core, only one process runs at a time."""
    lines: dict[int, str] = {}
    for process in processes:
        os.sched_setaffinity(process.pid, cores)
    while len(lines) < len(processes):
        for process in (process for process in processes if process.pid not in lines):
            assert process.stdout is not None
            os.kill(process.pid, signal.SIGCONT)
            if select.select([process.stdout], [], [], SLICE_S)[0]:
                lines[process.pid] = process.stdout.readline().decode()
            if len(cores) == 1 or process.pid in lines:
                os.kill(process.pid, signal.SIGSTOP)
    return [lines[process.pid] for process in processes]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--core", type=int, required=True)
    parser.add_argument("--after", default="batch", help="the processes run in parallel until this phase has ended")
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:separator_index])
    options = ["--cpu-time", *sys.argv[separator_index + 1 :]]
    processes = [subprocess.Popen([path, *options], stdout=subprocess.PIPE, bufsize=0) for path in arguments.binaries]
    cores = os.sched_getaffinity(0)
    try:
        while all(lines := read_next_lines(processes, cores)):
            phase = lines[0][:22].strip()
            if "/item" in lines[0]:
                print(f"{phase:22}", *(f"{line[22:].split()[0]:>7}" for line in lines), flush=True)
            elif phase.startswith("state digest") and len(set(lines)) > 1:
                sys.exit(f"the digests differ: {lines}")
            if phase == arguments.after:
                cores = {arguments.core}
    finally:
        for process in processes:
            process.kill()


if __name__ == "__main__":
    main()

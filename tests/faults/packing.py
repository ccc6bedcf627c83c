"""Decides how many fault scripts run at once, from the CPU time and the memory that each has used in a recorded run."""

import os
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

COSTS_PATH = Path(__file__).resolve().parent / "costs.txt"
COSTS_HEADER = "# Written by `run --record-costs`. Columns: script, seconds, seconds of CPU, peak memory in MiB.\n"
# A script uses its CPU time in bursts, so it reserves a multiple of its mean.
BURST_FACTOR = 2.0
MIN_CORES, MAX_CORES = 1.0, 4.0
# The rest is for the page cache, and for the peaks between two samples.
MEMORY_SHARE = 0.6
SAMPLE_INTERVAL_SECONDS = 1.0


class Cost(NamedTuple):
    elapsed_seconds: float
    cpu_seconds: float
    memory_mib: float

    def get_reserved_cores(self) -> float:
        return min(max(BURST_FACTOR * self.cpu_seconds / max(self.elapsed_seconds, 1), MIN_CORES), MAX_CORES)


UNKNOWN_COST = Cost(elapsed_seconds=60, cpu_seconds=60, memory_mib=4096)


def read_costs() -> dict[str, Cost]:
    rows = [line.split() for line in COSTS_PATH.read_text().splitlines() if not line.startswith("#")]
    return {name: Cost(*map(float, values)) for name, *values in rows}


def write_costs(costs: dict[str, Cost]) -> None:
    lines = [" ".join([name, *(f"{value:.0f}" for value in cost)]) + "\n" for name, cost in sorted(costs.items())]
    COSTS_PATH.write_text(COSTS_HEADER + "".join(lines))


class ResourcePool:
    """The cores and the memory of this machine. A script that exceeds them runs alone."""

    def __init__(self) -> None:
        self.core_count = len(os.sched_getaffinity(0))
        self.memory_mib = MEMORY_SHARE * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**20
        self.running_costs: list[Cost] = []
        self.changed = threading.Condition()
        # Its holder starts next, so that small scripts cannot starve a large one.
        self.admission_lock = threading.Lock()

    def has_capacity(self, cost: Cost) -> bool:
        costs = [*self.running_costs, cost]
        return not self.running_costs or (
            sum(map(Cost.get_reserved_cores, costs)) <= self.core_count
            and sum(entry.memory_mib for entry in costs) <= self.memory_mib
        )

    @contextmanager
    def reserve_resources(self, cost: Cost) -> Iterator[None]:
        with self.admission_lock, self.changed:
            self.changed.wait_for(lambda: self.has_capacity(cost))
            self.running_costs.append(cost)
        try:
            yield
        finally:
            with self.changed:
                self.running_costs.remove(cost)
                self.changed.notify()


class ProcessInfo(NamedTuple):
    pid: int
    parent_pid: int
    resident_mib: float


def iter_processes() -> Iterator[ProcessInfo]:
    # `Path.glob` raises `ProcessLookupError` for a process that exits meanwhile.
    for name in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError, IndexError):
            fields = Path("/proc", name, "stat").read_bytes().rpartition(b")")[2].split()
            resident_mib = int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20
            yield ProcessInfo(int(name), int(fields[1]), resident_mib)


def sum_memory_by_child(processes: Iterable[ProcessInfo], root_pid: int) -> dict[int, float]:
    """Returns, for each child of `root_pid`, its resident memory together with that of its descendants."""
    by_pid = {process.pid: process for process in processes}
    totals: dict[int, float] = {}
    for process in by_pid.values():
        ancestor = process
        while ancestor.parent_pid != root_pid and ancestor.parent_pid in by_pid:
            ancestor = by_pid[ancestor.parent_pid]
        if ancestor.parent_pid == root_pid:
            totals[ancestor.pid] = totals.get(ancestor.pid, 0) + process.resident_mib
    return totals


class MemorySampler:
    """Tracks the peak memory of each child of this process, once `start_sampling` has been called."""

    def __init__(self) -> None:
        self.peak_mib_by_pid: dict[int, float] = {}

    def start_sampling(self) -> None:
        threading.Thread(target=self.sample_forever, daemon=True).start()

    def sample_forever(self) -> None:
        while True:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            for pid, memory_mib in sum_memory_by_child(iter_processes(), os.getpid()).items():
                self.peak_mib_by_pid[pid] = max(self.peak_mib_by_pid.get(pid, 0), memory_mib)

    def take_peak_mib(self, pid: int) -> float:
        return self.peak_mib_by_pid.pop(pid, 0)

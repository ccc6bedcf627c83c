"""Reads from the logs of a local cluster when its replicas finished each phase of their state deltas."""

import datetime
import math
import re
from collections import defaultdict
from pathlib import Path

# The message that ends each phase.
PHASES = {
    "Requested": "requesting a state delta",
    "Offered": "downloading a state delta",
    "Scanned": "scanned a state delta",
    "Downloaded and synced": "downloaded a state delta",
    "Installed": "installed a state delta",
    "Abandoned": "abandoned a state delta",
}
LOG_LINE = re.compile(r"^(\S+Z)\s.*?(" + "|".join(PHASES.values()) + r")(?:.*?\bbyte_count=(\d+))?", re.MULTILINE)


def print_phases(log_directory: Path, start_time: float) -> None:
    """Prints one row for each phase. Times are in seconds after the Unix time `start_time`."""
    events: defaultdict[str, list[tuple[float, int]]] = defaultdict(list)
    for path in log_directory.glob("*.log"):
        for timestamp, message, byte_count in LOG_LINE.findall(path.read_text()):
            if (offset_s := datetime.datetime.fromisoformat(timestamp).timestamp() - start_time) >= 0:
                events[message].append((offset_s, int(byte_count or 0)))
    print("| Phase | Count | Half, s | 90%, s | Last, s | Largest, MB |\n|---|---|---|---|---|---|")
    for phase, message in PHASES.items():
        if offsets_s := sorted(offset_s for offset_s, _ in events[message]):
            times = [f"{offsets_s[math.ceil(share * len(offsets_s)) - 1]:.2f}" for share in (0.5, 0.9, 1)]
            largest_mb = max(byte_count for _, byte_count in events[message]) / 1e6
            print("|", " | ".join([phase, str(len(offsets_s)), *times, f"{largest_mb:.1f}"]), "|", flush=True)

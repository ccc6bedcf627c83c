"""Advances the monotonic clocks of running replicas, and gives starting ones a wrong wall clock."""

import struct
import subprocess
import time
from collections.abc import Sequence

from harness import Cluster


def enable_clock_faults(cluster: Cluster) -> None:
    """Preloads fault_shim.c into the replicas that start after this call."""
    library_path = cluster.directory / "fault_shim.so"
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-o", library_path, "tests/promise_check/fault_shim.c"], check=True
    )
    cluster.environment["LD_PRELOAD"] = str(library_path)


def advance_clocks(cluster: Cluster, names: Sequence[str], offset_ms: int) -> None:
    for name in names:
        with (cluster.get_directory(name) / "faults.bin").open("r+b") as file:
            file.write(struct.pack("4q", 0, 0, 0, offset_ms))
    time.sleep(3)


def restart_with_wall_clock_offset(cluster: Cluster, name: str, offset_seconds: int) -> None:
    """A replica reads its wall clock only at its start."""
    cluster.run_action("stop", name)
    (cluster.get_directory(name) / "faults.bin").write_bytes(struct.pack("4q", 0, 0, offset_seconds, 0))
    cluster.start_replicas(name)
    cluster.require_readiness(name)

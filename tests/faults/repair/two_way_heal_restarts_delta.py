"""After a cut in which both sides wrote, each side downloads the changes of the other once.

Steps: cut eu from us, and write 250 MiB of 2,000-byte values and then one increment on each side. Heal. `inbox_bytes`
is 64 MiB, and `memory_limit_bytes` is 128 MiB, so that eviction runs. With EVICTION=0, the memory limit is the default.
With CONTROL=1, it is the default too, and only eu writes.
Promises: B11, G2, B6.
Expected: equal digests within 10 s of the heal. A slow machine that repeats no download passes too.

Tags: hang
"""

import os
import time

from convergence import (
    IS_CONTROL,
    TIME_LIMIT_SECONDS,
    build_options,
    fill_rounds,
    increment_counter,
    measure_convergence,
)
from harness import Cluster, Verdict, run_checks

CHANGED_MIB = 250
HAS_EVICTION = not IS_CONTROL and os.environ.get("EVICTION") != "0"
SETTINGS = {"replication.inbox_bytes": 64 << 20} | ({"memory_limit_bytes": 128 << 20} if HAS_EVICTION else {})


def check_convergence(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 200, "--loss-percent", 0.1, *build_options(SETTINGS))
    cluster.run_action("partition", "eu", "us")
    for name in ("eu-1",) if IS_CONTROL else ("eu-1", "us-1"):
        fill_rounds(cluster, name, CHANGED_MIB << 20, 2000, prefix=name)
        increment_counter(cluster, name)
    time.sleep(3)
    initial_bytes = {name: cluster.get_counter(name, "state_delta_bytes") for name in cluster.replicas}
    cluster.run_action("heal")
    seconds = measure_convergence(cluster, list(cluster.replicas), time.monotonic(), 60)
    sizes = [cluster.get_counter(name, "state_delta_bytes") - size for name, size in initial_bytes.items()]
    downloaded_mib = max(sizes) >> 20
    summary = (
        f"equal digests after {seconds} s, expected at most {TIME_LIMIT_SECONDS} s; "
        f"one replica downloaded {downloaded_mib} MiB for {CHANGED_MIB} MiB of changes"
    )
    return Verdict(seconds <= TIME_LIMIT_SECONDS or (seconds < 60 and downloaded_mib < 1.2 * CHANGED_MIB), summary)


run_checks(check_convergence)

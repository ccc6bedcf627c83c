"""After a plain heal, a region downloads a state delta of large values once.

Steps: in three regions of three, cut ap off. Write 450 MiB of 65,000-byte values in eu, and then one increment. Heal.
With CONTROL=1, the same amount is written in values of 2,000 bytes. `inbox_bytes` is 128 MiB, the default of a machine
with 2 GiB. With DEFAULTS=1, nothing is set, and 1,200 MiB are written.
Promises: B11, G2, B6.
Expected: all replicas have equal digests within 10 s of the heal. A slow machine that repeats no download passes too.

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
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks

HAS_DEFAULTS = os.environ.get("DEFAULTS") == "1"
CHANGED_MIB = 1200 if HAS_DEFAULTS else 450
SETTINGS = {} if HAS_DEFAULTS else {"replication.inbox_bytes": 128 << 20}
VALUE_BYTES = 2000 if IS_CONTROL else 65_000
TIMEOUT_SECONDS = 75


def check_convergence(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", "--round-trip-ms", 225, "--loss-percent", 0.1, *build_options(SETTINGS))
    cluster.run_action("partition", "eu,us", "ap")
    fill_rounds(cluster, "eu-1", CHANGED_MIB << 20, VALUE_BYTES)
    increment_counter(cluster, "eu-1")
    seconds = measure_convergence(cluster, EU_NAMES + US_NAMES, time.monotonic(), 90)
    require_equal(seconds < 90, True, "convergence of eu and us before the heal")
    time.sleep(2)
    cluster.run_action("heal")
    seconds = measure_convergence(cluster, list(cluster.replicas), time.monotonic(), TIMEOUT_SECONDS)
    downloaded_mib = cluster.get_counter("ap-1", "state_delta_bytes") >> 20
    summary = (
        f"equal digests after {seconds} s (inf: not within {TIMEOUT_SECONDS} s), expected at most "
        f"{TIME_LIMIT_SECONDS} s; ap-1 downloaded {downloaded_mib} MiB for {CHANGED_MIB} MiB of changes"
    )
    is_only_slow = seconds < TIMEOUT_SECONDS and downloaded_mib < 1.2 * CHANGED_MIB
    return Verdict(seconds <= TIME_LIMIT_SECONDS or is_only_slow, summary)


run_checks(check_convergence)

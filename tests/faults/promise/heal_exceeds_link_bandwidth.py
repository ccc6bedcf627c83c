"""A heal takes over 10 s if the changed data needs longer than that to cross the link.

Steps: with default settings, eu-3 receives nothing while eu-1 writes 32 MiB of random values. Its link then returns with
2 MiB/s, so that they need 16 s. With CONTROL=1, the bandwidth is not limited.
Promises: B11, G2.
Expected: equal digests within 10 s of the heal.
Cause: the data cannot be compressed, and no design moves it faster than the link.
"""

import os
import time

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from heal_support import IS_CONTROL, TIME_LIMIT_SECONDS, fill_rounds, measure_convergence
from proxy_support import start_behind_proxies

CHANGED_MIB, MIB_PER_SECOND = int(os.environ.get("CHANGED_MIB", "32")), float(os.environ.get("MIB_PER_SECOND", "2"))


def check_convergence(cluster: Cluster) -> Verdict:
    proxy = start_behind_proxies(cluster)["eu-3"]
    proxy.begin_partition()
    time.sleep(2)
    fill_rounds(cluster, "eu-1", CHANGED_MIB << 20, 2000)
    if not IS_CONTROL:
        proxy.bytes_per_second = MIB_PER_SECOND * (1 << 20)
    initial_count = proxy.byte_count
    proxy.end_partition(closes_connections=True)
    seconds = measure_convergence(cluster, EU_NAMES, time.monotonic(), 120)
    require_equal(seconds < 120, True, "equal digests within 120 s")
    summary = (
        f"equal digests after {seconds} s, expected at most {TIME_LIMIT_SECONDS} s; "
        f"{(proxy.byte_count - initial_count) >> 20} MiB crossed for {CHANGED_MIB} MiB of changes"
    )
    return Verdict(seconds <= TIME_LIMIT_SECONDS, summary)


run_checks(check_convergence)

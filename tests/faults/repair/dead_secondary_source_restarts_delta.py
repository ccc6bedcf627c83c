"""When one secondary source of a state delta dies, the receivers download only its share again.

Steps: with default settings, cut eu from us. Write 400 MiB of 2,000-byte values in eu, and then one increment. Heal.
Once the download has begun, kill eu-1, which scans half of the keys. With CONTROL=1, it is not killed.
Promises: B11, G2.
Expected: the running replicas have equal digests within 10 s of the kill. A slow machine that repeats no download passes too.

Tags: promise
"""

import time

from convergence import (
    IS_CONTROL,
    TIME_LIMIT_SECONDS,
    fill_rounds,
    increment_counter,
    measure_convergence,
    wait_for_download,
)
from harness import Cluster, Verdict, run_checks

CHANGED_MIB = 400


def check_convergence(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 260, "--loss-percent", 0.1)
    cluster.run_action("partition", "eu", "us")
    fill_rounds(cluster, "eu-2", CHANGED_MIB << 20, 2000)
    increment_counter(cluster, "eu-2")
    time.sleep(3)
    cluster.run_action("heal")
    wait_for_download(cluster, "us-1", 60 << 20)
    names = [name for name in cluster.replicas if IS_CONTROL or name != "eu-1"]
    if not IS_CONTROL:
        cluster.kill_replicas("eu-1")
    seconds = measure_convergence(cluster, names, time.monotonic(), 60)
    downloaded_mib = cluster.get_counter("us-1", "state_delta_bytes") >> 20
    summary = (
        f"equal digests after {seconds} s, expected at most {TIME_LIMIT_SECONDS} s; "
        f"us-1 downloaded {downloaded_mib} MiB for {CHANGED_MIB} MiB of changes"
    )
    return Verdict(seconds <= TIME_LIMIT_SECONDS or (seconds < 60 and downloaded_mib < 1.2 * CHANGED_MIB), summary)


run_checks(check_convergence)

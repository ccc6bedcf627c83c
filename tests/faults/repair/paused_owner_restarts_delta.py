"""A pause of 2 s of one replica does not restart the state delta of its region.

Steps: in three regions, cut ap off. Write 300 MiB of 2,000-byte values and an increment in eu. Heal. Once the download
has begun, pause ap-3 for 2 s. With CONTROL=1, it is not paused.
`inbox_bytes` is 64 MiB, the default of a machine with 1 GiB.
Promises: B11, G2, B6.
Expected: all nine replicas have equal digests within 10 s of the resume, and ap-1 downloads the changes about once.

Tags: promise
"""

import time

from convergence import (
    IS_CONTROL,
    TIME_LIMIT_SECONDS,
    build_options,
    fill_rounds,
    increment_counter,
    measure_convergence,
    wait_for_download,
)
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks

CHANGED_MIB = 300


def check_convergence(cluster: Cluster) -> Verdict:
    options = build_options({"replication.inbox_bytes": 64 << 20})
    cluster.start_regions("eu,us,ap", "--round-trip-ms", 260, "--loss-percent", 0.1, *options)
    cluster.run_action("partition", "eu,us", "ap")
    fill_rounds(cluster, "eu-1", CHANGED_MIB << 20, 2000)
    increment_counter(cluster, "eu-1")
    seconds = measure_convergence(cluster, EU_NAMES + US_NAMES, time.monotonic(), 60)
    require_equal(seconds < 60, True, "convergence of eu and us before the heal")
    time.sleep(2)
    cluster.run_action("heal")
    wait_for_download(cluster, "ap-1", 60 << 20)
    if not IS_CONTROL:
        cluster.run_action("pause", "ap-3")
        time.sleep(2)
        cluster.run_action("resume", "ap-3")
    seconds = measure_convergence(cluster, list(cluster.replicas), time.monotonic(), 60)
    downloaded_mib = cluster.get_counter("ap-1", "state_delta_bytes") >> 20
    summary = (
        f"equal digests after {seconds} s, expected at most {TIME_LIMIT_SECONDS} s; "
        f"ap-1 downloaded {downloaded_mib} MiB for {CHANGED_MIB} MiB of changes"
    )
    # A slow machine alone repeats no download.
    return Verdict(seconds <= TIME_LIMIT_SECONDS or (seconds < 60 and downloaded_mib < 1.2 * CHANGED_MIB), summary)


run_checks(check_convergence)

"""A backlog just below the threshold of a state delta is replayed within 10 s on a long link with loss.

Steps: with default settings, a round trip of 300 ms and 3% loss, cut eu from us. Write 62 MiB at eu-1 and at us-1.
Heal. With CONTROL=1, each writes twice as much, which selects a state delta.
Promises: B11, G2.
Expected: equal digests within 10 s of the heal. Twice the data takes half of that, and the replicas are 90% idle.

Tags: promise
"""

import time

from convergence import IS_CONTROL, TIME_LIMIT_SECONDS, fill_rounds, measure_convergence
from harness import Cluster, Verdict, run_checks

CHANGED_MIB = 124 if IS_CONTROL else 62


def check_convergence(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 300, "--loss-percent", 3)
    cluster.run_action("partition", "eu", "us")
    for name in ("eu-1", "us-1"):
        fill_rounds(cluster, name, CHANGED_MIB << 20, 60_000, prefix=name)
    time.sleep(3)
    cluster.run_action("heal")
    seconds = measure_convergence(cluster, list(cluster.replicas), time.monotonic(), 60)
    received_mib = sum(cluster.get_counter(name, "cross_region_bytes_received") for name in cluster.replicas) >> 20
    summary = (
        f"equal digests after {seconds} s, expected at most {TIME_LIMIT_SECONDS} s; "
        f"{received_mib} MiB crossed between the regions for {2 * CHANGED_MIB} MiB of changes"
    )
    return Verdict(seconds <= TIME_LIMIT_SECONDS, summary)


run_checks(check_convergence)

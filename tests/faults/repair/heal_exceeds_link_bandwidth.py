"""A heal takes over 10 s if the changed data needs longer than that to cross the link.

Steps: with default settings, eu-3 receives nothing while eu-1 writes 24 MiB of random values. Its link then returns with
2 MiB/s, so that they need 12 s. With CONTROL=1, the bandwidth is not limited.
Promises: B11, G2.
Expected: equal digests within 10 s of the heal.
Cause: the data cannot be compressed, and no design moves it faster than the link.

Tags: promise
"""

from convergence import TIME_LIMIT_SECONDS
from harness import Cluster, Verdict, run_checks
from peer_proxies import measure_limited_heal

CHANGED_MIB, MIB_PER_SECOND = 24, 2


def check_convergence(cluster: Cluster) -> Verdict:
    seconds, received_mib = measure_limited_heal(cluster, CHANGED_MIB, MIB_PER_SECOND)
    summary = (
        f"equal digests after {seconds} s, expected at most {TIME_LIMIT_SECONDS} s; "
        f"{received_mib} MiB crossed for {CHANGED_MIB} MiB of changes"
    )
    return Verdict(seconds <= TIME_LIMIT_SECONDS, summary)


run_checks(check_convergence)

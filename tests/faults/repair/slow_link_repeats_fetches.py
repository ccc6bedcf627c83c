"""A replay over a slow link finishes, and moves its backlog less than twice.

Steps: with default settings, eu-3 receives nothing while eu-1 writes 24 MiB of random values. Its link then returns with
2 MiB/s. With CONTROL=1, the bandwidth is not limited.
Promises: B6, G9.
Expected: equal digests within 60 s of the heal, after less than 48 MiB.

Tags: hang
"""

from harness import Cluster, Verdict, run_checks
from peer_proxies import measure_limited_heal

CHANGED_MIB, MIB_PER_SECOND = 24, 2


def check_transfer_size(cluster: Cluster) -> Verdict:
    seconds, received_mib = measure_limited_heal(cluster, CHANGED_MIB, MIB_PER_SECOND)
    summary = (
        f"equal digests after {seconds} s, expected within 60 s; "
        f"{received_mib} MiB crossed for {CHANGED_MIB} MiB of changes, expected less than twice that"
    )
    return Verdict(seconds < 60 and received_mib < 2 * CHANGED_MIB, summary)


run_checks(check_transfer_size)

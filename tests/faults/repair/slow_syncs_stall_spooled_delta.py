"""A replica with slow syncs installs a state delta of over `inbox_bytes` as fast as its peers.

Steps: with `inbox_bytes` of 4 MiB, cut eu from us, and write 100 MiB in us. Make each sync of eu-1 take 500 ms, and heal.
Promise: G2. Expected: eu-1 has the state of its peers within 10 s after they have converged.
With CONTROL=1, the syncs are not delayed.

Tags: promise
"""

import time

from convergence import IS_CONTROL, TIME_LIMIT_SECONDS, build_options, fill_rounds, measure_convergence
from harness import Cluster, Verdict, require_equal, run_checks

SETTINGS = {"replication.inbox_bytes": 4 << 20, "replication.state_delta_threshold_bytes": 1 << 20}


def check_convergence(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu,us", "--round-trip-ms", 60, *build_options(SETTINGS))
    names = list(cluster.replicas)
    cluster.run_action("partition", "eu", "us")
    fill_rounds(cluster, "us-1", 100 << 20, 60_000)
    cluster.set_sync_faults("eu-1", delay_ms=0 if IS_CONTROL else 500)
    cluster.run_action("heal")
    healed_at = time.monotonic()
    peer_seconds = measure_convergence(cluster, [name for name in names if name != "eu-1"], healed_at, 30)
    require_equal(peer_seconds < 30, True, "convergence of the peers")
    seconds = measure_convergence(cluster, names, healed_at, 60)
    summary = f"eu-1 converged after {seconds} s, and the other replicas after {peer_seconds} s"
    return Verdict(seconds < peer_seconds + TIME_LIMIT_SECONDS, summary)


run_checks(check_convergence)

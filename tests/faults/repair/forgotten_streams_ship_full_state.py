"""A region that has forgotten some of its own streams during a cut gets only the changed keys at the heal.

Steps: write 100 MiB, which every replica gets. Cut eu from us. In eu, log 110 MiB of updates that change only 200 KB
of state. In us, restart each replica twice, and log 220 MiB of such updates, so that it truncates. Heal. With
CONTROL=1, no replica restarts. `retained_stream_count` is 4 instead of 64, which needs fewer restarts, and
`checkpoint_interval_ms` is 1,000.
Promises: B6, and G2 for a store that takes over 10 s to copy.
Expected: us downloads less than a quarter of the store, which it already has.

Tags: promise
"""

import time

from convergence import (
    IS_CONTROL,
    build_options,
    fill_rounds,
    measure_convergence,
    overwrite_scores,
    pass_time_with_updates,
)
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

STORE_MIB = 100
SETTINGS = {"checkpoint_interval_ms": 1000, "replication.retained_stream_count": 4}


def check_transfer_size(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 100, *build_options(SETTINGS))
    names = list(cluster.replicas)
    fill_rounds(cluster, "eu-1", STORE_MIB << 20, 60_000)
    require_equal(measure_convergence(cluster, names, time.monotonic(), 30) < 30, True, "convergence before the cut")
    pass_time_with_updates(cluster, "eu-1", 5)
    cluster.run_action("partition", "eu", "us")
    overwrite_scores(cluster, "eu-1", 110 << 20)
    for name in () if IS_CONTROL else US_NAMES * 2:
        cluster.kill_replicas(name)
        cluster.start_replicas(name)
        require_equal(wait_until(lambda: cluster.get_status(name).get("is_serving"), 30), True, f"start of {name}")
        time.sleep(0.5)
    for name in ("us-1", "us-2"):
        overwrite_scores(cluster, name, 110 << 20)
    pass_time_with_updates(cluster, "us-1", 12)
    initial_bytes = cluster.get_counter("us-1", "state_delta_bytes")
    cluster.run_action("heal")
    seconds = measure_convergence(cluster, names, time.monotonic(), 60)
    time.sleep(3)
    downloaded_mib = (cluster.get_counter("us-1", "state_delta_bytes") - initial_bytes) / (1 << 20)
    summary = (
        f"us-1 downloaded {downloaded_mib:.1f} MiB in {seconds} s for 0.2 MiB of changed state, "
        f"expected less than {STORE_MIB // 4} MiB of the store's {STORE_MIB}"
    )
    return Verdict(downloaded_mib < STORE_MIB / 4, summary)


run_checks(check_transfer_size)

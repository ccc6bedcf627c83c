"""Measures what a heal ships for one new member in each of several large sets."""

import os
import time

from convergence import IS_CONTROL, measure_convergence, overwrite_scores, pass_time_with_updates, write_with_retries
from harness import EU_NAMES, Cluster, Verdict, require_equal

SET_COUNT, MEMBER_COUNT, MEMBER_BYTES = 20, 10_000, 1000
STORE_MIB = SET_COUNT * MEMBER_COUNT * MEMBER_BYTES >> 20


def check_transfer_size(cluster: Cluster, restarts_source: bool = False) -> Verdict:
    options = ["--set", "settings.checkpoint_interval_ms=1000"] if restarts_source else []
    cluster.start_regions("eu,us", "--round-trip-ms", 100, *options)
    names, connection = list(cluster.replicas), cluster.open_session("eu-1")
    keys = [f"badges:{index}" for index in range(SET_COUNT)]
    for key in keys:
        write_with_retries(connection, [("SADD", key, os.urandom(MEMBER_BYTES)) for _ in range(MEMBER_COUNT)])
    require_equal(measure_convergence(cluster, names, time.monotonic(), 30) < 30, True, "convergence before the cut")
    pass_time_with_updates(cluster, "eu-1", 5)
    cluster.run_action("partition", "eu", "us")
    overwrite_scores(cluster, "eu-1", 110 << 20)
    if not IS_CONTROL:
        write_with_retries(connection, [("SADD", key, "new") for key in keys])
    time.sleep(10 if restarts_source else 2)
    for name in EU_NAMES if restarts_source else ():
        cluster.run_action("stop", name)
        cluster.start_replicas(name)
        cluster.require_readiness(name)
    initial_bytes = cluster.get_counter("us-1", "state_delta_bytes")
    cluster.run_action("heal")
    seconds = measure_convergence(cluster, names, time.monotonic(), 60)
    time.sleep(3)
    downloaded_mib = (cluster.get_counter("us-1", "state_delta_bytes") - initial_bytes) / (1 << 20)
    summary = (
        f"us-1 downloaded {downloaded_mib:.1f} MiB in {seconds} s for 0.2 MiB of changed state, "
        f"expected less than {STORE_MIB // 4} MiB of the sets' {STORE_MIB}"
    )
    return Verdict(downloaded_mib < STORE_MIB / 4, summary)

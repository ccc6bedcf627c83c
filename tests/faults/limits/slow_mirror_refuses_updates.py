"""An origin whose only mirror has a slow disk accepts a moderate load.

Steps: stop eu-3, and make each sync of eu-2 take 150 ms. For 7 s, 200 connections each send eu-1 five results of 2 KB a
second, which is 2 MB/s. With CONTROL=1, the syncs of eu-1 are as slow, which the commit window takes into account.
Promises: G7, G16. Updates continue while two failure groups are reachable.
Expected: at least 70% of the updates are acknowledged.

Tags: promise, timed
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks

CONNECTION_COUNT, PIPELINE_LENGTH, VALUE_BYTES, LOAD_SECONDS = 200, 5, 2000, 7


def send_results(cluster: Cluster, connection_index: int) -> Counter[str]:
    session, counts = cluster.open_session("eu-1"), Counter()
    started_at = time.monotonic() + connection_index / CONNECTION_COUNT
    for second in range(LOAD_SECONDS):
        time.sleep(max(0, started_at + second - time.monotonic()))
        keys = [f"rounds:{connection_index}-{second}-{index}" for index in range(PIPELINE_LENGTH)]
        counts.update(map(repr, session.execute_pipeline([("FILL", key, 0, os.urandom(VALUE_BYTES)) for key in keys])))
    return counts


def check_load(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", "--no-proxy")
    cluster.run_action("stop", "eu-3")
    time.sleep(2)
    for name in ("eu-1", "eu-2") if IS_CONTROL else ("eu-2",):
        cluster.set_sync_faults(name, delay_ms=150)
    time.sleep(1)
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        counts = sum(pool.map(lambda index: send_results(cluster, index), range(CONNECTION_COUNT)), Counter())
    return Verdict(counts["'OK'"] >= 0.7 * counts.total(), f"replies {dict(counts)}, expected at least 70% 'OK'")


run_checks(check_load)

"""A source keeps a state delta that its receiver installs at the pace of eviction.

Steps: a region has 150 MB of final rounds, mostly cold. eu-3 returns with an empty disk, whose syncs take 100 ms.
Promises: G9 (a replica with an empty disk repairs itself), and docs/operations.md#cold-data (a large delta "is
installed only as fast as data is evicted").
Expected: eu-3 keeps its download, however slowly it installs it. It must not abandon two in a row with healthy sources.
With CONTROL=1, the syncs of eu-3 are not delayed.

Tags: hang, slow
"""

import os
import time

from convergence import build_options, fill_rounds
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
TOTAL_BYTES, OBSERVATION_SECONDS = 150_000_000, 65
SETTINGS = {
    "memory_limit_bytes": 16 << 20,
    "checkpoint_interval_ms": 1000,
    "replication.inbox_bytes": 32 << 20,
    "replication.cache_bytes_per_region": 1 << 20,
}


def count_released_deltas(cluster: Cluster) -> int:
    return (cluster.directory / "eu-3.log").read_text().count('reason="snapshot released"')


def check_repair(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", *build_options(SETTINGS))
    fill_rounds(cluster, "eu-1", TOTAL_BYTES, 4000)
    time.sleep(4)
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.set_sync_faults("eu-3", delay_ms=0 if IS_CONTROL else 100)
    cluster.start_replicas("eu-3")
    started_at = time.monotonic()
    wait_until(lambda: cluster.are_ready("eu-3") or count_released_deltas(cluster) >= 2, OBSERVATION_SECONDS)
    is_ready, released_count = cluster.are_ready("eu-3"), count_released_deltas(cluster)
    downloaded_bytes = cluster.get_counter("eu-3", "state_delta_bytes")
    require_equal(downloaded_bytes > 0, True, "download of a state delta")
    summary = (
        f"after {time.monotonic() - started_at:.0f} s, eu-3 has is_ready={is_ready}, has downloaded {downloaded_bytes} "
        f"bytes, and has lost {released_count} downloads to 'snapshot released'; expected 0"
    )
    return Verdict(is_ready or released_count == 0, summary)


run_checks(check_repair)

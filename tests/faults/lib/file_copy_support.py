"""A region whose cold files an empty replica copies."""

import time

from convergence import build_options, fill_rounds, increment_counter
from harness import Cluster, require_equal, wait_until

SCHEMA = 'keyspaces = { rounds.type = "slots(1)", shots.type = "counter", wins.type = "tally" }'
NAMES = ["eu-1", "eu-2", "eu-3"]
ROUND_COUNT, VALUE_BYTES = 10_000, 4_000
SETTINGS = {
    "eviction_threshold_bytes": 0,
    "file_copy_threshold_bytes": 1 << 20,
    "checkpoint_interval_ms": 1000,
    "log_segment_bytes": 1 << 20,
    "replication.cache_bytes_per_region": 1 << 20,
    "replication.state_delta_threshold_bytes": 1 << 20,
}


def start_cold_region(cluster: Cluster) -> None:
    """Returns once the checkpoints of eu-1 and eu-2 name cold files with every round, and their logs are truncated."""
    cluster.start_regions("eu", "--no-proxy", *build_options(SETTINGS), schema=SCHEMA)
    fill_rounds(cluster, "eu-1", ROUND_COUNT * VALUE_BYTES, VALUE_BYTES)
    is_cold = wait_until(lambda: all(cluster.get_status(name)["cold_key_count"] == ROUND_COUNT for name in NAMES), 60)
    require_equal(is_cold, True, "eviction of every round")
    increment_counter(cluster, "eu-1")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
    counts = {name: cluster.get_counter(name, "checkpoints") for name in NAMES[:2]}

    def has_later_checkpoints() -> bool:
        cluster.execute_command("eu-1", "TALLY", "wins:bob", time.time_ns())
        is_truncated = all(cluster.get_status(name)["log_bytes"] < 8 << 20 for name in counts)
        return is_truncated and all(
            cluster.get_counter(name, "checkpoints") >= count + 2 for name, count in counts.items()
        )

    require_equal(
        wait_until(has_later_checkpoints, 60), True, "checkpoints that name the cold files and replace the logs"
    )

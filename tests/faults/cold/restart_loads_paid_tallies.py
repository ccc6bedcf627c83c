"""A restart reads no cold record of an idle tally whose prize is acknowledged.

Steps: 10,000 players get 30 wins each, and their prizes are acknowledged. The wins move to disk, and each key keeps its total in
memory. Restart eu-3 gracefully, without any load. CONTROL=1 acknowledges no prize.
Promises: R3, and docs/operations.md#cold-data (an idle `tally` key keeps "about 70 bytes, with its total").
Expected: the start loads less than a tenth of the keys.

Tags: promise
"""

import time

from convergence import build_options, write_with_retries
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

PLAYER_COUNT, WIN_COUNT, BATCH_SIZE, THRESHOLD_BYTES = 10_000, 30, 1000, 3 << 20
SCHEMA = """
[keyspaces.wins]
type = "tally"
triggers.prize = { at_least = 1, groups = ["payer"] }
"""


def check_loads(cluster: Cluster) -> Verdict:
    options = build_options({"eviction_threshold_bytes": THRESHOLD_BYTES, "checkpoint_interval_ms": 500})
    cluster.start_regions("eu", "--no-proxy", *options, schema=SCHEMA)
    connection = cluster.open_session("eu-1")
    for start in range(0, PLAYER_COUNT, BATCH_SIZE):
        keys = [f"wins:{index}" for index in range(start, start + BATCH_SIZE)]
        write_with_retries(connection, [("TALLY", key, match) for key in keys for match in range(WIN_COUNT)])
        if not IS_CONTROL:
            write_with_retries(connection, [("FEEDACK", "prize", "payer", *keys)])
    is_evicted = wait_until(lambda: cluster.get_status("eu-3")["memory_bytes"] <= THRESHOLD_BYTES, 20)
    require_equal(is_evicted and cluster.get_status("eu-3")["cold_file_count"] > 0, True, "eviction of the wins")
    time.sleep(3)
    cluster.run_action("stop", "eu-3")
    cluster.start_replicas("eu-3")
    cluster.require_readiness("eu-3")
    load_count = int(cluster.get_metric("eu-3", "latchdb_cold_loads_total"))
    return Verdict(load_count < PLAYER_COUNT // 10, f"the start has loaded {load_count} of {PLAYER_COUNT} keys")


run_checks(check_loads)

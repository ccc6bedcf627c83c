"""The positions of a race follow the tokens of its finishers if other keys of the keyspace are on disk.

Steps, without any fault: `best` is a sealable keyspace with a race. Write and seal 30,000 keys below the threshold, and
wait for their eviction. Then finish 4,000 new keys, which the filter of a cold file can match falsely, at each replica in turn
and each with the token of the previous one. With CONTROL=1, nothing is evicted.
Promises: Q18, Q34, R3. Expected: the positions follow the order of the commands.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, get_data_directory
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from race_order import check_order, send_after

COLD_KEY_COUNT = 30_000
FINISHER_COUNT = 4000
SCHEMA = f"""
[keyspaces.best]
type = "max"
sealable = true
triggers.race = {{ at_least = 100, first = {FINISHER_COUNT}, groups = ["payer"] }}
"""


def check_race_order(cluster: Cluster) -> Verdict:
    options = () if IS_CONTROL else ("--set", "settings.eviction_threshold_bytes=1000000")
    cluster.start_regions("eu", "--no-proxy", *options, schema=SCHEMA)
    keys = [f"best:old-{index}" for index in range(COLD_KEY_COUNT)]
    cluster.write_updates("eu-1", *(("MAX", key, 1) for key in keys), *(("SEAL", key) for key in keys))
    if not IS_CONTROL:
        has_cold_file = wait_until(lambda: any(get_data_directory(cluster, "eu-1").rglob("cold*")), 30)
        require_equal(has_cold_file, True, "a cold file at eu-1")
    time.sleep(2)
    connections, token = [cluster.open_session(name) for name in EU_NAMES], "new"
    finishers = [f"best:{index}" for index in range(FINISHER_COUNT)]
    for index, key in enumerate(finishers):
        token = send_after(connections[index % len(connections)], token, ("MAX", key, 100))
    return check_order(cluster, {"race": finishers})


run_checks(check_race_order)

"""The keys of a `max` keyspace that `schema seal` has made final move to disk.

Steps: with eviction_threshold_bytes = 0, write keys to a `max` keyspace that is not `sealable`, and run `schema seal`.
With CONTROL=1, the keyspace is `sealable`.
Cause: such a `counter`, `max` or `min` keyspace keeps its numbers in the key table, which has no cold form.
Promise: R3. Expected: every key is cold within 10 s.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks, wait_until

KEY_COUNT = 1000
SCHEMA = f'keyspaces.best = {{ type = "max", sealable = {str(IS_CONTROL).lower()} }}'


def check_eviction(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", "--set", "settings.eviction_threshold_bytes=0", schema=SCHEMA)
    cluster.write_updates("eu-1", *[("MAX", f"best:{index}", index) for index in range(KEY_COUNT)])
    cluster.run_latchdb("schema", "seal", "best", "--yes", "--timeout-seconds", 60, at="eu-1")
    wait_until(lambda: cluster.get_status("eu-1")["cold_key_count"] == KEY_COUNT, 10)
    cold_key_count = cluster.get_status("eu-1")["cold_key_count"]
    return Verdict(cold_key_count == KEY_COUNT, f"{cold_key_count} of {KEY_COUNT} final keys have left memory")


run_checks(check_eviction)

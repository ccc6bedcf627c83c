"""The positions of a race follow the order of a pipeline if other keys of the keyspace are on disk.

Steps, without any fault: `best` is a sealable keyspace with a race. Write and seal 30,000 keys below the threshold, and
wait for their eviction. One connection then finishes 4,000 new keys, which the filter of a cold file can match falsely.
With CONTROL=1, nothing is evicted.
Promises: Q18, Q21, R3. Expected: the positions follow the order of the commands.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, get_data_directory, read_events
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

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
    cluster.write_updates("eu-1", *(("MAX", f"best:{index}", 100) for index in range(FINISHER_COUNT)))
    wait_until(lambda: len(read_events(cluster, "eu-1", "race", "payer")) == FINISHER_COUNT, 20)
    events = sorted(read_events(cluster, "eu-1", "race", "payer"), key=lambda event: event[2])
    require_equal(len(events), FINISHER_COUNT, "the number of events")
    overtaken = [(key, position) for key, _, position in events if position > int(key.removeprefix("best:")) + 1]
    summary = f"{len(overtaken)} keys were overtaken, expected 0; keys and positions: {overtaken[:4]}"
    return Verdict(not overtaken, summary)


run_checks(check_race_order)

"""If a home region is at its memory limit, the metrics of the other regions name the keyspaces whose new keys it refuses.

Steps: the replicas of eu have a `memory_limit_bytes` of 16 MiB, and those of us have 128 MiB. Sets are filled at us-1 until eu is above
90% of its limit, 100% and 110%, where the reserve of the rounds ends. The limits are then raised. At each step, us-1 gets new keys of a sealable and an unsealable
keyspace whose home is eu. With CONTROL=1, the sets are not filled.
Promise: M9.
Expected: `latchdb_keyspace_refusing_updates` at us-1 names exactly the keyspaces that refuse the new key.

Tags: promise
"""

import itertools
import time

from convergence import IS_CONTROL, build_options
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until
from memory_limits import add_members, get_memory_percent, restart_with_memory_limit

SMALL_LIMIT_BYTES, LARGE_LIMIT_BYTES = 16 << 20, 128 << 20
SCHEMA = """
[keyspaces]
badges = { type = "set" }
rounds = { type = "slots(2)", home_region = "eu" }
best = { type = "max", home_region = "eu" }
"""


def check_metrics(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", *build_options({"memory_limit_bytes": LARGE_LIMIT_BYTES}), schema=SCHEMA)
    numbers, results = itertools.count(), []

    def read_state() -> tuple[list[str], list[str]]:
        number = next(numbers)
        updates = {"best": ("MAX", f"best:{number}", 1), "rounds": ("FILL", f"rounds:{number}", 0, "ada")}
        refused_names = [name for name, update in updates.items() if cluster.execute_command("us-1", *update) != "OK"]
        return refused_names, sorted(cluster.list_refusing_keyspaces("us-1"))

    steps = [
        (SMALL_LIMIT_BYTES, 93, ["best"]),
        (None, 103, ["best"]),
        (None, 112, ["best", "rounds"]),
        (LARGE_LIMIT_BYTES, 0, []),
    ]
    for limit_bytes, percent, names in steps:
        for name in EU_NAMES if limit_bytes else ():
            # After its first restart, a replica is a child of this script, which `latchdb cluster stop` does not know.
            if process := cluster.processes.pop(name, None):
                process.terminate()
                process.wait()
            restart_with_memory_limit(cluster, name, limit_bytes)
        while not IS_CONTROL and min(get_memory_percent(cluster, name) for name in EU_NAMES) < percent:
            add_members(cluster, "us-1")
            time.sleep(0.1)
        expected = ([], []) if IS_CONTROL else (names, names)
        wait_until(lambda expected=expected: read_state() == expected, 15)
        results.append((read_state(), expected))
    summary = f"the refused and the listed keyspaces were {[state for state, _ in results]}"
    return Verdict(all(state == expected for state, expected in results), summary)


run_checks(check_metrics)

"""K8: two empty disks raise the alarm even if no survivor knows their streams.

Steps: of six replicas, partition eu-1 and eu-5, and write 100 wins there. Kill both, delete both data directories,
heal, and start them. Run `schema seal`, and ask for 100 wins.
Control: only the data directory of eu-1 is deleted.
Promise: G17, B12.
Expected: the wins are intact, or there is an alarm and no `NEVER` before `accept-loss`.

Tags: double
"""

import time

from fault_steps import (
    IS_CONTROL,
    PAIR_NAMES,
    SIX_NAMES,
    heal_without_bytes_in_flight,
    isolate_pair,
    list_alarms,
    query_replicas,
    retry_update,
)
from harness import Cluster, Verdict, build_tallies, run_checks
from resp import Error

QUERY = ("ATLEAST", "wins:ada", 100)


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    isolate_pair(cluster)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 100))
    cluster.require_replies(PAIR_NAMES, QUERY, 1)
    cluster.kill_replicas(*PAIR_NAMES)
    cluster.delete_data(*(PAIR_NAMES[:1] if IS_CONTROL else PAIR_NAMES))
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*PAIR_NAMES)
    cluster.require_readiness(*SIX_NAMES)
    time.sleep(8)
    cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", 10, at="eu-2")
    time.sleep(1)
    replies, alarms = list(query_replicas(cluster, SIX_NAMES, *QUERY).values()), list_alarms(cluster, SIX_NAMES)
    return Verdict(
        set(replies) == {1} or (bool(alarms) and Error("NEVER") not in replies),
        f"after a yes, ATLEAST wins:ada 100 replies {replies} with alarms {alarms}, expected 1, or nil and an alarm",
    )


run_checks(check_alarm)

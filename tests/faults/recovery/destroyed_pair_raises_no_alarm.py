"""Two lost disks whose stream no survivor knows raise the alarm also if their replicas are declared destroyed.

Steps: of six replicas, partition eu-1 and eu-5, and write 100 wins there. Kill both, delete both data directories, and
heal. Declare both destroyed; in a second cluster, start eu-1 empty and declare only eu-5 destroyed. Run `schema seal`.
Control: both are started empty instead.
Promise: G17, B12; docs/guarantees.md#not-survived.
Expected: an alarm, and no `NEVER` before `accept-loss`.

Tags: double
"""

import time
from functools import partial

from fault_steps import (
    IS_CONTROL,
    MAJORITY_NAMES,
    PAIR_NAMES,
    declare_destroyed,
    isolate_pair,
    list_alarms,
    query_replicas,
    retry_update,
)
from harness import Cluster, Verdict, build_tallies, run_checks
from resp import Error

QUERY = ("ATLEAST", "wins:ada", 100)


def check_alarm(destroyed_names: tuple[str, ...], cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    isolate_pair(cluster)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 100))
    cluster.require_replies(PAIR_NAMES, QUERY, 1)
    cluster.kill_replicas(*PAIR_NAMES)
    cluster.delete_data(*PAIR_NAMES)
    cluster.run_action("heal")
    cluster.start_replicas(*(name for name in PAIR_NAMES if IS_CONTROL or name not in destroyed_names))
    time.sleep(3)
    if not IS_CONTROL:
        declare_destroyed(cluster, destroyed_names, at="eu-2")
    time.sleep(8)
    cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", 10, at="eu-2")
    time.sleep(1)
    replies = list(query_replicas(cluster, MAJORITY_NAMES, *QUERY).values())
    alarms = [alarm for alarm in list_alarms(cluster, MAJORITY_NAMES) if "accept-loss" in alarm]
    return Verdict(
        bool(alarms) and Error("NEVER") not in replies,
        f"with {destroyed_names} destroyed, ATLEAST replies {replies} after a yes, with {len(alarms)} loss alarms",
    )


run_checks(partial(check_alarm, PAIR_NAMES), partial(check_alarm, PAIR_NAMES[1:]))

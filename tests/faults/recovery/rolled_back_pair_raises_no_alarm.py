"""Two old disks raise the alarm even if no survivor knows their last stream.

Steps: of six replicas, copy the data directories of eu-1 and eu-5, and restart each. Partition the two, and write 100
wins there. Kill both, put the copies back, heal, and start them. In a second cluster, eu-1 gets an empty disk instead.
Run `schema seal`, and ask for 100 wins.
Control: eu-5 keeps its current data directory.
Promise: G17, B12; docs/guarantees.md#not-survived.
Expected: the wins are intact, or there is an alarm and no `NEVER` before `accept-loss`.

Tags: double
"""

import time
from functools import partial

from fault_steps import (
    IS_CONTROL,
    PAIR_NAMES,
    SIX_NAMES,
    isolate_pair,
    list_alarms,
    query_replicas,
    retry_update,
    roll_back_data,
    save_data,
)
from harness import Cluster, Verdict, build_tallies, run_checks
from resp import Error

QUERY = ("ATLEAST", "wins:ada", 100)


def check_alarm(is_first_disk_empty: bool, cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    for name in PAIR_NAMES:
        cluster.kill_replicas(name)
        save_data(cluster, name)
        cluster.start_replicas(name)
        cluster.require_readiness(name)
        retry_update(cluster, name, "FILL", f"rounds:{name}", 0, "ada")
        cluster.require_replies(SIX_NAMES, ("FINAL", f"rounds:{name}"), ["ada"])
    isolate_pair(cluster)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 100))
    cluster.require_replies(PAIR_NAMES, QUERY, 1)
    cluster.kill_replicas(*PAIR_NAMES)
    roll_back_data(cluster, *(PAIR_NAMES[:1] if IS_CONTROL else PAIR_NAMES))
    if is_first_disk_empty:
        cluster.delete_data("eu-1")
    cluster.run_action("heal")
    cluster.start_replicas(*PAIR_NAMES)
    cluster.require_readiness(*SIX_NAMES)
    time.sleep(8)
    cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", 10, at="eu-2")
    time.sleep(1)
    replies = list(query_replicas(cluster, SIX_NAMES, *QUERY).values())
    alarms = [alarm for alarm in list_alarms(cluster, SIX_NAMES) if "accept-loss" in alarm]
    return Verdict(
        set(replies) == {1} or (bool(alarms) and Error("NEVER") not in replies),
        f"with {is_first_disk_empty=}, ATLEAST replies {replies} after a yes, with {len(alarms)} loss alarms",
    )


run_checks(partial(check_alarm, False), partial(check_alarm, True))

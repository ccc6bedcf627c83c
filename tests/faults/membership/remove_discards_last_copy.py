"""`replica remove` keeps the last copy of acknowledged updates, after one disk loss and a rolling restart.

Steps: of six replicas, partition eu-1 and eu-5, and write 100 wins there. Kill both, delete the data of eu-1, heal, and
start eu-1. Restart the four other replicas one at a time. Run `replica remove eu-5`, whose disk is intact. If that is
refused, start eu-5.
Control: no rolling restart.
Promise: O3, B9.
Expected: the removal is refused, and every replica reads 100.

Tags: loss
"""

import time

from fault_steps import (
    IS_CONTROL,
    MAJORITY_NAMES,
    PAIR_NAMES,
    heal_without_bytes_in_flight,
    isolate_pair,
    list_alarms,
    retry_update,
)
from harness import Cluster, Verdict, build_tallies, run_checks


def check_removal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    isolate_pair(cluster)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 100))
    cluster.kill_replicas(*PAIR_NAMES)
    cluster.delete_data("eu-1")
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas("eu-1")
    cluster.require_readiness("eu-1")
    for name in () if IS_CONTROL else MAJORITY_NAMES:
        time.sleep(2)
        cluster.run_action("stop", name)
        cluster.start_replicas(name)
        cluster.require_readiness(name)
    time.sleep(3)

    is_removed, _ = cluster.try_latchdb("replica", "remove", "eu-5", "--timeout-seconds", 15, at="eu-3")
    if not is_removed:
        cluster.start_replicas("eu-5")
    is_complete, summary = cluster.check_replies(MAJORITY_NAMES, ("PROGRESS", "wins:ada"), 100)
    outcome = "succeeded" if is_removed else "was refused"
    return Verdict(is_complete, f"the removal {outcome}; {summary}; alarms {list_alarms(cluster, MAJORITY_NAMES)}")


run_checks(check_removal)

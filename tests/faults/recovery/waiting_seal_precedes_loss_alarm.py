"""A waiting `schema seal` does not finish while two empty disks reach no replica that knew their old logs.

Steps: of six replicas in region eu, partition eu-1 and eu-5 from all others, and write 100 wins there. Begin `schema
seal` at eu-2. Restart the two with empty disks, and let them reach only region us for 15 s. Heal, and ask for 100 wins.
Control: only the data directory of eu-1 is deleted.
Promises: G17, B12.
Expected: the wins are intact, or there is an alarm and no `NEVER` before `accept-loss`.

Tags: double
"""

import time

from fault_steps import (
    IS_CONTROL,
    MAJORITY_NAMES,
    PAIR_NAMES,
    heal_without_bytes_in_flight,
    partition_network,
    retry_update,
)
from harness import Cluster, Verdict, build_tallies, run_checks
from lost_wins import WINS_QUERY, check_wins, seal_wins


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("us,eu", replica_count=6)
    (first, second), others = PAIR_NAMES, [*MAJORITY_NAMES, "us"]
    for sides in ([[first], [second, *others]], [[first], [second], others], [PAIR_NAMES, others]):
        partition_network(cluster, *sides)
        time.sleep(4)
    retry_update(cluster, first, "TALLY", "wins:ada", 0)
    cluster.write_updates(first, *build_tallies("wins:ada", 100))
    cluster.require_replies(PAIR_NAMES, WINS_QUERY, 1)
    seal_wins(cluster, "eu-2", timeout_seconds=3)
    cluster.kill_replicas(*PAIR_NAMES)
    cluster.delete_data(*(PAIR_NAMES[:1] if IS_CONTROL else PAIR_NAMES))
    heal_without_bytes_in_flight(cluster)
    partition_network(cluster, PAIR_NAMES, MAJORITY_NAMES)
    cluster.start_replicas(*PAIR_NAMES)
    time.sleep(15)
    cluster.run_action("heal")
    cluster.require_readiness(*cluster.replicas)
    time.sleep(8)
    return check_wins(cluster, list(cluster.replicas))


run_checks(check_alarm)

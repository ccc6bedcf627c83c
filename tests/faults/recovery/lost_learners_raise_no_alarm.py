"""Two empty disks raise the alarm even if every other replica was down while the two accepted updates.

Steps: of nine replicas, kill all but two learners of different failure groups, which then become origins. Write 100
wins there. Kill both, and delete both data directories. Start all nine, run `schema seal`, and ask for 100 wins.
Control: only one data directory is deleted.
Promises: G17, B12.
Expected: the wins are intact, or there is an alarm and no `NEVER` before `accept-loss`.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, retry_update
from harness import Cluster, Verdict, build_tallies, run_checks
from lost_wins import WINS_QUERY, check_wins_after_seal

LEARNER_NAMES = ("eu-7", "eu-8")


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=9)
    names = list(cluster.replicas)
    # A replica that returns is a learner, and the streams that it held are closed.
    for name in LEARNER_NAMES:
        cluster.run_action("stop", name)
        time.sleep(3)
    cluster.start_replicas(*LEARNER_NAMES)
    cluster.require_readiness(*names)
    time.sleep(5)
    other_names = [name for name in names if name not in LEARNER_NAMES]
    cluster.run_action("pause", *other_names)
    cluster.kill_replicas(*other_names)
    retry_update(cluster, "eu-7", "TALLY", "wins:ada", 0)
    cluster.write_updates("eu-7", *build_tallies("wins:ada", 100))
    cluster.require_replies(LEARNER_NAMES, WINS_QUERY, 1)
    cluster.kill_replicas(*LEARNER_NAMES)
    cluster.delete_data(*(LEARNER_NAMES[:1] if IS_CONTROL else LEARNER_NAMES))
    cluster.start_replicas(*names)
    cluster.require_readiness(*names)
    time.sleep(8)
    return check_wins_after_seal(cluster, names)


run_checks(check_alarm)

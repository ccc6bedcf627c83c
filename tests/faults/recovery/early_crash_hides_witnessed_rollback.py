"""A rollback that a witness shows is reported even if the two replicas crash while they wait for an unreachable member.

Steps: run three regions. Copy the data directories of the paused eu-1 and eu-2 while eu-3 is down, and write 99 wins, which
region us reads. Cut region eu off, and write the 100th. Kill both, put the copies back, and kill region ap. Start the
two beside region us, and kill and start them again after 1.2 s. Start all others, and run `schema seal`.
Control: the second start follows after 4 s.
Promises: G17, B12.
Expected: there is an alarm, and no `NEVER` before `accept-loss`.

Tags: double
"""

import time

from fault_steps import (
    IS_CONTROL,
    heal_without_bytes_in_flight,
    restart_after_kill,
    retry_update,
    roll_back_data,
    save_data,
)
from harness import US_NAMES, Cluster, Verdict, build_tallies, run_checks
from lost_wins import WINS_QUERY, check_wins_after_seal

OLD_NAMES = ("eu-1", "eu-2")
AP_NAMES = ("ap-1", "ap-2", "ap-3")


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap")
    time.sleep(3)
    cluster.run_action("stop", "eu-3")
    time.sleep(3)
    cluster.run_action("pause", *OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.run_action("resume", *OLD_NAMES)
    for name in OLD_NAMES:
        cluster.write_updates(name, *build_tallies("wins:ada", 99))
    cluster.require_replies(US_NAMES, ("ATLEAST", "wins:ada", 99), 1)
    time.sleep(2)
    cluster.run_action("partition", "eu", "us,ap")
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 99)
    cluster.require_replies(OLD_NAMES, WINS_QUERY, 1)
    cluster.kill_replicas(*OLD_NAMES, *AP_NAMES)
    roll_back_data(cluster, *OLD_NAMES)
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*OLD_NAMES)
    time.sleep(4 if IS_CONTROL else 1.2)
    restart_after_kill(cluster, *OLD_NAMES)
    time.sleep(4)
    cluster.start_replicas("eu-3", *AP_NAMES)
    cluster.require_readiness(*cluster.replicas)
    time.sleep(5)
    return check_wins_after_seal(cluster, list(cluster.replicas), has_two_losses=True)


run_checks(check_alarm)

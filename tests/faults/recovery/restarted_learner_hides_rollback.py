"""A rollback that a witness shows is reported even if one of the two replicas was a learner, and restarts once more.

Steps: slow syncs make eu-2 a learner. Stop eu-3, copy the data directories of the paused eu-1 and eu-2, and write 99 wins, which
region us reads. Cut region eu off, and write the 100th. Kill both, put the copies back, and start them beside region us.
After 8 s, kill and start eu-2 again. Start eu-3, and run `schema seal`.
Control: eu-2 does not restart again.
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
from harness import US_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from lost_wins import WINS_QUERY, check_wins_after_seal

OLD_NAMES = ("eu-1", "eu-2")


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu,us")
    time.sleep(3)
    cluster.set_sync_faults("eu-2", delay_ms=150)

    def is_learner() -> bool:
        for name in ("eu-1", "eu-2", "eu-3"):
            cluster.execute_command(name, "SADD", "badges:ada", time.monotonic_ns())
        return not cluster.get_status("eu-2")["is_origin"]

    require_equal(wait_until(is_learner, 60), True, "the demotion of eu-2")
    time.sleep(3)
    cluster.run_action("stop", "eu-3")
    time.sleep(3)
    cluster.run_action("pause", *OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.run_action("resume", *OLD_NAMES)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 99))
    cluster.require_replies(US_NAMES, ("ATLEAST", "wins:ada", 99), 1)
    cluster.run_action("partition", "eu", "us")
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 99)
    cluster.require_replies(OLD_NAMES, WINS_QUERY, 1)
    cluster.kill_replicas(*OLD_NAMES)
    roll_back_data(cluster, *OLD_NAMES)
    cluster.set_sync_faults("eu-2")
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*OLD_NAMES)
    time.sleep(8)  # Both checkpoint what they have fetched from the witness.
    if not IS_CONTROL:
        restart_after_kill(cluster, "eu-2")
    time.sleep(3)
    cluster.start_replicas("eu-3")
    cluster.require_readiness(*cluster.replicas)
    time.sleep(5)
    return check_wins_after_seal(cluster, list(cluster.replicas), has_two_losses=True)


run_checks(check_alarm)

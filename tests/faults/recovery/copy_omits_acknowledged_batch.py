"""A second lost disk raises the alarm if it had an acknowledged batch that its replica did not know to be committed.

Steps: stop eu-3, and write 99 wins at eu-1. Block the syncs of eu-1, and send the 100th win, which eu-2 logs. Partition
the two, and unblock the syncs, so that only eu-1 learns of the commit. Restart eu-1 with an empty disk, heal, and let
it copy what eu-2 has applied. Restart eu-2 with an empty disk, start eu-3, run `schema seal`, and ask for 100 wins.
Control: eu-2 keeps its disk.
Promises: G17, B12.
Expected: the wins are intact, or there is an alarm and no `NEVER` before `accept-loss`.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, heal_without_bytes_in_flight, retry_update
from harness import EU_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks
from lost_wins import WINS_QUERY, check_wins_after_seal


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu")
    time.sleep(3)
    cluster.run_action("stop", "eu-3")
    time.sleep(3)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 99))
    time.sleep(3)  # The empty batches that follow an update end.

    connection = cluster.open_session("eu-1")
    cluster.set_sync_faults("eu-1", is_blocked=True)
    connection.send_commands([("TALLY", "wins:ada", 99)])
    time.sleep(0.05)
    cluster.run_action("partition", "eu-1", "eu-2")
    cluster.set_sync_faults("eu-1")
    require_equal(connection.read_reply(), "OK", "the 100th win")
    require_equal(connection.execute_command(*WINS_QUERY), 1, "the threshold at eu-1")
    cluster.kill_replicas("eu-1")
    cluster.delete_data("eu-1")
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas("eu-1")
    time.sleep(10)

    cluster.kill_replicas("eu-2")
    if not IS_CONTROL:
        cluster.delete_data("eu-2")
    cluster.start_replicas("eu-2", "eu-3")
    cluster.require_readiness(*EU_NAMES)
    time.sleep(8)
    return check_wins_after_seal(cluster, EU_NAMES)


run_checks(check_alarm)

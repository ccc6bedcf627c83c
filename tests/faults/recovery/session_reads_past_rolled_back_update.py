"""A session whose update an undetected rollback has lost gets `LAGGING`, even if that was the only lost batch.

Steps: stop eu-3, and write 99 wins. Once the cluster is idle, copy the data directories of the paused eu-1 and eu-2.
Write the 100th win, and read the yes in its session. Kill both, put the copies back, start all three, and ask again.
Control: two batches are lost instead of one.
Promises: G4, G18.
Expected: every replica replies `LAGGING` to that session.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, query_replicas, retry_update, roll_back_data, save_data
from harness import EU_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks
from lost_wins import WINS_QUERY
from resp import Error

OLD_NAMES = ("eu-1", "eu-2")


def check_session(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    time.sleep(3)
    cluster.run_action("stop", "eu-3")
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 99))
    time.sleep(5)  # The empty batches that follow an update end.
    cluster.run_action("pause", *OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.run_action("resume", *OLD_NAMES)
    connection = cluster.open_session("eu-1")
    for _ in range(2 if IS_CONTROL else 1):
        require_equal(connection.execute_command("TALLY", "wins:ada", 99), "OK", "the 100th win")
    require_equal(connection.execute_command(*WINS_QUERY), 1, "the threshold")
    token = connection.execute_command("SESSION")
    cluster.kill_replicas(*OLD_NAMES)
    roll_back_data(cluster, *OLD_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    time.sleep(3)
    replies = list(query_replicas(cluster, EU_NAMES, *WINS_QUERY, "AFTER", token).values())
    return Verdict(replies == [Error("LAGGING")] * 3, f"after a yes, its session reads {replies}, expected LAGGING")


run_checks(check_session)

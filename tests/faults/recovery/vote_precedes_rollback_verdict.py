"""Two rolled-back holders close no stream without a loss while the running third holder has later batches.

Steps: copy the data directories of the paused eu-1 and eu-3. Write 99 wins, and seal a round. Cut eu-2 off, and write
the 100th win. Kill the two, put the copies back, heal, and start them. Run `schema seal`. It is a race, so four clusters try it.
Control: the copies are not put back.
Promises: G17, G18, B12.
Expected: the alarm names every origin. There is no `NEVER` before `accept-loss`, and no nil for the session of the yes.

Tags: double
"""

import time

from fault_steps import (
    IS_CONTROL,
    heal_without_bytes_in_flight,
    list_alarms,
    partition_network,
    roll_back_data,
    save_data,
)
from harness import EU_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks
from lost_wins import WINS_QUERY, check_wins_after_seal

OLD_NAMES = ("eu-1", "eu-3")


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    time.sleep(4)
    cluster.run_action("pause", *OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.run_action("resume", *OLD_NAMES)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 99), ("FILL", "rounds:1", 0, "a"))
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:1"), ["a"])
    time.sleep(2)
    partition_network(cluster, OLD_NAMES, ["eu-2"])
    connection = cluster.open_session("eu-1")
    require_equal(connection.execute_pipeline([("TALLY", "wins:ada", 99), WINS_QUERY]), ["OK", 1], "the 100th win")
    token = connection.execute_command("SESSION")
    cluster.kill_replicas(*OLD_NAMES)
    if not IS_CONTROL:
        roll_back_data(cluster, *OLD_NAMES)
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*OLD_NAMES)
    cluster.require_readiness(*EU_NAMES)
    time.sleep(6)
    alarms = list_alarms(cluster, EU_NAMES)
    if cluster.execute_command("eu-1", *WINS_QUERY, "AFTER", token) is None:
        return Verdict(False, f"the session of the yes reads nil, expected LAGGING; the alarms are {alarms}")
    if not IS_CONTROL and not any(", ".join(EU_NAMES) in alarm for alarm in alarms):
        return Verdict(False, f"expected logs_lost for the streams of all three origins, got {alarms}")
    return check_wins_after_seal(cluster, EU_NAMES)


run_checks(*[check_alarm] * 4)

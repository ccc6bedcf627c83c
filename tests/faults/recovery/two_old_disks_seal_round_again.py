"""K7: after two data directories are rolled back to earlier processes, no round seals again without an alarm.

Steps: stop eu-1 and eu-2, copy their data directories, and start them. eu-3 logs streams of their new processes, which
is the evidence for the rollback. Stop eu-3. Fill a round with a and b, and read it as final. Kill eu-1 and eu-2, put
the copies back, and start region eu. Fill the round with x and y. The second check has a second region, which keeps
running and has the first final value.
Control: the two data directories are emptied instead, which the replicas detect.
Promise: G5, B12, G17, B11.
Expected: no replica gives another final value than a, b before `accept-loss`, and some replica raises an alarm.

Tags: double, slow
"""

import time

from fault_steps import IS_CONTROL, list_alarms, query_replicas, retry_update, roll_back_data, save_data
from harness import EU_NAMES, Cluster, Verdict, run_checks

SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)", home_region = "eu" }\n'
OLD_NAMES = ("eu-1", "eu-2")


def check_rollback(cluster: Cluster, regions: str) -> Verdict:
    cluster.start_regions(regions, schema=SCHEMA)
    names = list(cluster.replicas)
    time.sleep(3)
    cluster.kill_replicas(*OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.start_replicas(*OLD_NAMES)
    cluster.require_readiness(*EU_NAMES)
    time.sleep(3)
    cluster.run_action("stop", "eu-3")
    for index, value in enumerate("ab"):
        retry_update(cluster, "eu-1", "FILL", "rounds:1", index, value)
    cluster.require_replies([name for name in names if name != "eu-3"], ("FINAL", "rounds:1"), ["a", "b"])

    cluster.kill_replicas(*OLD_NAMES)
    if IS_CONTROL:
        cluster.delete_data(*OLD_NAMES)
    else:
        roll_back_data(cluster, *OLD_NAMES)
    if regions != "eu":
        cluster.run_action("partition", "eu", "us")
    cluster.start_replicas(*EU_NAMES)
    time.sleep(8)
    for index, value in enumerate("xy"):
        cluster.execute_command("eu-1", "FILL", "rounds:1", index, value)
    time.sleep(2)
    answers = [query_replicas(cluster, names, "FINAL", "rounds:1")]
    cluster.run_action("heal")
    time.sleep(15)
    answers.append(query_replicas(cluster, names, "FINAL", "rounds:1"))
    is_contradicted = any(reply == ["x", "y"] for replies in answers for reply in replies.values())
    alarms = [alarm[:60] for alarm in list_alarms(cluster, names)]
    is_intact = all(reply == ["a", "b"] for reply in answers[-1].values())
    summary = f"with regions {regions}, FINAL was a, b and is now {answers[-1]}, expected a, b or nil; alarms {alarms}"
    return Verdict(not is_contradicted and (is_intact or bool(alarms)), summary)


run_checks(lambda cluster: check_rollback(cluster, "eu"), lambda cluster: check_rollback(cluster, "eu,us"))

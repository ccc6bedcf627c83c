"""K7: after two data directories are rolled back to snapshots of their last processes, a round seals a second time.

Steps: stop eu-3. Pause eu-1 and eu-2, copy their data directories, and resume them. Fill a round with a and b, and read
it as final. Kill both, put the copies back, and start the region. Fill the round with x and y.
Control: the copies are not put back.
Promise: G5, B12, G17.
Expected: no replica gives another final value than a, b.
Cause: the three disks equal those of a power loss at the time of the snapshots, so no replica can detect the rollback.
docs/guarantees.md lists this limit, and journal/rollback-witnesses.md has the proof.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, query_replicas, retry_update, roll_back_data, save_data
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until

SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)" }\n'
OLD_NAMES = ("eu-1", "eu-2")


def check_final_value(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    time.sleep(4)  # Every replica writes its first checkpoint.
    cluster.run_action("stop", "eu-3")
    cluster.run_action("pause", *OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.run_action("resume", *OLD_NAMES)
    for index, value in enumerate("ab"):
        retry_update(cluster, "eu-1", "FILL", "rounds:1", index, value)
    cluster.require_replies(OLD_NAMES, ("FINAL", "rounds:1"), ["a", "b"])
    cluster.kill_replicas(*OLD_NAMES)
    if not IS_CONTROL:
        roll_back_data(cluster, *OLD_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    for index, value in enumerate("xy"):
        cluster.execute_command("eu-1", "FILL", "rounds:1", index, value)
    wait_until(lambda: cluster.execute_command("eu-1", "FINAL", "rounds:1"), 5)
    values = query_replicas(cluster, EU_NAMES, "FINAL", "rounds:1")
    return Verdict(["x", "y"] not in values.values(), f"FINAL was a, b and is {values}, expected a, b or nil")


run_checks(check_final_value)

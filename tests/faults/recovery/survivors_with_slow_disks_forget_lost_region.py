"""K5: survivors that crash before they have written the last updates of a lost region keep every yes.

Steps: ada gets a win in us, on which eu answers yes. Block the syncs of region eu. ada gets two more wins in us, and eu is
asked 1 s after each. Destroy us, kill and start region eu, and declare us destroyed.
Control: the syncs are not blocked.
Promise: G3, B12.
Expected: the survivors answer yes to the highest threshold to which any of them did before.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, query_replicas
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks


def check_answer(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu,us")
    cluster.write_updates("us-1", ("TALLY", "wins:ada", 1))
    cluster.require_replies(EU_NAMES, ("ATLEAST", "wins:ada", 1), 1)
    confirmed_count = 1
    for name in EU_NAMES:
        cluster.set_sync_faults(name, is_blocked=not IS_CONTROL)
    for event_id in (2, 3):
        cluster.write_updates("us-1", ("TALLY", "wins:ada", event_id))
        time.sleep(1)
        if 1 in query_replicas(cluster, EU_NAMES, "ATLEAST", "wins:ada", event_id).values():
            confirmed_count = event_id
    cluster.kill_replicas(*US_NAMES, *EU_NAMES)
    cluster.delete_data(*US_NAMES)
    for name in EU_NAMES:
        cluster.set_sync_faults(name)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(3)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    return cluster.check_replies(EU_NAMES, ("ATLEAST", "wins:ada", confirmed_count), 1)


run_checks(check_answer)

"""K5: survivors that crash before they have written the last updates of a lost region forget them.

Steps: block the syncs of region eu. ada gets wins in us, on which eu answers yes. Destroy us, kill and start region eu,
and declare us destroyed.
Control: the syncs are not blocked.
Promise: G3, B12.
Expected: the survivors still answer yes.
Cause: a replica answers from a batch of another region before its own region has that batch on disk.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks


def check_answer(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu,us")
    for name in EU_NAMES:
        cluster.set_sync_faults(name, is_blocked=not IS_CONTROL)
    for event_id in (1, 2):
        cluster.write_updates("us-1", ("TALLY", "wins:ada", event_id))
        cluster.require_replies(EU_NAMES, ("ATLEAST", "wins:ada", event_id), 1)
        time.sleep(1)
    cluster.kill_replicas(*US_NAMES, *EU_NAMES)
    cluster.delete_data(*US_NAMES)
    for name in EU_NAMES:
        cluster.set_sync_faults(name)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(3)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    return cluster.check_replies(EU_NAMES, ("ATLEAST", "wins:ada", 2), 1)


run_checks(check_answer)

"""K5: survivors keep a yes that rests on a lost region across a graceful restart.

Steps: write 99 in region us, and read yes at every replica of eu. Cut us off, and destroy it. After 6 s, stop region eu
with SIGTERM, and start it. Declare us destroyed, seal the key, and ask again.
Control: region eu is stopped after 26 s.
Promise: B12, G3.
Expected: the answer is still yes. No disk of region eu has failed.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, list_alarms, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks

QUERY = ("ATLEAST", "best:ada", 99)


def check_answer(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    time.sleep(3)  # Every replica writes its first checkpoint.
    cluster.write_updates("us-1", ("MAX", "best:ada", 99))
    cluster.require_replies(EU_NAMES, QUERY, 1)
    cluster.run_action("partition", "eu", "us")
    cluster.kill_replicas(*US_NAMES)
    cluster.delete_data(*US_NAMES)
    time.sleep(26 if IS_CONTROL else 6)
    cluster.run_action("stop", *EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(3)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    retry_update(cluster, "eu-1", "SEAL", "best:ada")
    holds, summary = cluster.check_replies(EU_NAMES, QUERY, 1)
    return Verdict(holds, f"after a yes at each replica, {summary}; alarms {list_alarms(cluster, EU_NAMES)}")


run_checks(check_answer)

"""K27: a region that loses power right after a seal in an unreachable region accepts rounds without a home region.

Steps: seal a round at us-1. As soon as it is final there, cut the power of eu, which discards all changes that were not
synced, and freeze us. Start eu, and send it a `FILL` of a new round for 10 s. CONTROL=1 waits 1 s before the power loss.
Promise: G14: updates continue while a region is cut off.
Expected: some replica of eu acknowledges the `FILL`. That requires every batch of us that its watermarks have passed.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, query_replicas, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from region_power import RegionPower

FINAL_KEY, UPDATE = "rounds:final", ("FILL", "rounds:late", 0, "bob")


def check_fill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 4)
    power = RegionPower(cluster)
    session = cluster.open_session("us-1")
    retry_update(cluster, "us-1", "FILL", FINAL_KEY, 0, "ada")
    require_equal(session.execute_command("FINAL", FINAL_KEY, "WAIT", 5000), ["ada"], f"final value of {FINAL_KEY}")
    time.sleep(1 if IS_CONTROL else 0)
    power.cut_power()
    cluster.run_action("pause", *US_NAMES)
    cluster.run_action("partition", "eu", "us")
    cluster.start_replicas(*EU_NAMES)
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    holds = wait_until(lambda: "OK" in query_replicas(cluster, EU_NAMES, *UPDATE).values(), 10)
    summary = f"FILL gets {query_replicas(cluster, EU_NAMES, *UPDATE)}, expected 'OK' within 10 s"
    cluster.kill_replicas(*cluster.replicas)
    return Verdict(holds, summary)


run_checks(check_fill)

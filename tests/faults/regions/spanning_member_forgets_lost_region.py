"""A spanning member keeps its yes if the region of the update is destroyed, and the other regions crash.

Steps: start three regions with spanning members. Block the syncs of eu and ap. ada gets wins in an ordinary keyspace at
us-1, and all replicas of eu and ap are asked 1 s after each. Destroy us, kill and start eu and ap, and declare us destroyed.
With CONTROL=1, the spanning member of us is stopped before the wins, so that it gossips none of them.
Promises: G3, B12, and docs/recovery.md#two-copies: answers that rest on a destroyed region survive a crash elsewhere.
Expected: the survivors answer yes to the highest threshold to which any of them did before.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, query_replicas, retry_update
from harness import US_NAMES, Cluster, Verdict, run_checks

SCHEMA = 'keyspaces.wins.type = "tally(100)"'


def check_answer(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu,us,ap", "--spanning", schema=SCHEMA)
    lost_names = [name for name in cluster.replicas if name.startswith("us-")]
    survivor_names = [name for name in cluster.replicas if name not in lost_names]
    retry_update(cluster, "us-1", "TALLY", "wins:ada", 1)
    cluster.require_replies(survivor_names, ("ATLEAST", "wins:ada", 1), 1)
    if IS_CONTROL:
        cluster.run_action("stop", *set(lost_names).difference(US_NAMES))
    time.sleep(2)
    for name in survivor_names:
        cluster.set_sync_faults(name, is_blocked=True)
    confirmed_count, confirming_names = 1, survivor_names
    for event_id in (2, 3):
        retry_update(cluster, "us-1", "TALLY", "wins:ada", event_id)
        time.sleep(1)
        replies = query_replicas(cluster, survivor_names, "ATLEAST", "wins:ada", event_id)
        if names := [name for name, reply in replies.items() if reply == 1]:
            confirmed_count, confirming_names = event_id, names
    cluster.kill_replicas(*cluster.replicas)
    cluster.delete_data(*lost_names)
    for name in survivor_names:
        cluster.set_sync_faults(name)
    cluster.start_replicas(*survivor_names)
    time.sleep(3)
    declare_destroyed(cluster, lost_names, at="eu-spanning")
    verdict = cluster.check_replies(survivor_names, ("ATLEAST", "wins:ada", confirmed_count), 1)
    return Verdict(verdict.holds, f"after a yes of {confirming_names}, {verdict.summary}")


run_checks(check_answer)

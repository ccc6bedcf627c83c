"""K23: survivors that each have other updates of a lost region reach one state, and seal again.

Steps: eu-1, us-1 and us-2 are cut off from the other replicas, and each side writes in region us. No cache keeps those
batches. Region us is then destroyed, and region eu restarts. The operator declares the destruction, and accepts the loss.
Control: the partition heals before region us is destroyed.
Promises: B11, G3, G5.
Expected: every survivor answers yes for both updates, and a new round becomes final.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, list_alarms, partition_network, query_replicas, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

EU_NAMES = [f"eu-{number}" for number in range(1, 7)]
US_NAMES = [f"us-{number}" for number in range(1, 7)]
MINORITY_NAMES = ["eu-1", "us-1", "us-2"]
KEYS = ("best:ada", "best:bob")


def check_survivors(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--set", "settings.replication.cache_bytes_per_region=0", replica_count=6)
    partition_network(cluster, MINORITY_NAMES, [name for name in EU_NAMES + US_NAMES if name not in MINORITY_NAMES])
    for key, origin, survivor in zip(KEYS, ("us-1", "us-4"), ("eu-1", "eu-2"), strict=True):
        retry_update(cluster, origin, "MAX", key, 7)
        cluster.require_replies([survivor], ("ATLEAST", key, 7), 1)
    if IS_CONTROL:
        cluster.run_action("heal")
        for key in KEYS:
            cluster.require_replies(EU_NAMES, ("ATLEAST", key, 7), 1)
    cluster.kill_replicas(*US_NAMES)
    cluster.delete_data(*US_NAMES)
    # The restart discards the frames that the survivors have queued for each other.
    cluster.run_action("stop", *EU_NAMES)
    cluster.run_action("heal")
    cluster.start_replicas(*EU_NAMES)
    if not IS_CONTROL:
        time.sleep(4)
        require_equal(
            cluster.get_status("eu-1").get("is_serving", False), False, "is_serving of eu-1 before the declaration"
        )
    declare_destroyed(cluster, US_NAMES, at="eu-2")
    retry_update(cluster, "eu-2", "MAX", "best:cy", 1)

    def list_replies() -> list[object]:
        queries = [*(("ATLEAST", key, 7) for key in KEYS), ("FINAL", "best:cy")]
        return [reply for query in queries for reply in query_replicas(cluster, EU_NAMES, *query).values()]

    def has_recovered() -> bool:
        cluster.accept_loss("eu-2")
        cluster.execute_command("eu-2", "SEAL", "best:cy")
        return all(reply == 1 for reply in list_replies())

    holds = wait_until(has_recovered, 60)
    return Verdict(holds, f"expected 1 in every reply, got {list_replies()}; alarms {list_alarms(cluster, EU_NAMES)}")


run_checks(check_survivors)

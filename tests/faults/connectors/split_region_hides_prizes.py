"""Two instances of a sink deliver the prizes of both halves of a split region, or report a failure.

Steps: two connectors have the same file, which lists all six replicas of a region. The region splits into two writable halves, and both
connectors reach both. A prize fires in each half. With CONTROL=1, the second connector lists the replicas in reverse order.
Promises: G20, N1, N9, N15 ("each side of a partition has an active one"), N17.
Expected: both prizes arrive within 25 s, or some `/health` replies 503.

Tags: hang
"""

import time

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, SIX_NAMES, partition_network, retry_update
from harness import FEED_SCHEMA, Cluster, Verdict, run_checks, wait_until


def check_delivery(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=FEED_SCHEMA, replica_count=6)
    webhook = Webhook(cluster)
    config = build_webhook_sink(webhook.url)
    leader = Connector(cluster, "leader", SIX_NAMES, config)
    leader.require_activity()
    standby = Connector(cluster, "standby", SIX_NAMES[::-1] if IS_CONTROL else SIX_NAMES, config)
    partition_network(cluster, SIX_NAMES[:3], SIX_NAMES[3:])
    time.sleep(3)
    retry_update(cluster, SIX_NAMES[0], "TALLY", "wins:ada", "match-1")
    retry_update(cluster, SIX_NAMES[-1], "TALLY", "wins:bob", "match-2")
    are_delivered = wait_until(lambda: set(webhook.list_keys()) == {"wins:ada", "wins:bob"}, 25)
    statuses = [connector.get_health_status() for connector in (leader, standby)]
    return Verdict(are_delivered or 503 in statuses, f"delivered {webhook.list_keys()}; /health is {statuses}")


run_checks(check_delivery)

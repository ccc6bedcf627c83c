"""A sink delivers the overdue prizes of the half of a split region that it lists first, also if that half is the minority.

Steps: each of four connectors lists eu-4 and then eu-1, and has its own trigger. The region splits into two writable halves, of which
that of eu-4 is the minority. All connectors reach both. Each trigger fires once at eu-1, and then at eu-4. The latter updates are a second
apart, because the delay depends on the phase of a timer. With CONTROL=1, the connectors list eu-1 first.
Promises: G20, and docs/connectors.md#failover ("delivers the overdue events of each replica to which it is connected").
Expected: all prizes arrive within 22 s, which is twice the overdue timeout.

Tags: hang
"""

import time

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, SIX_NAMES, partition_network, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

KEYSPACES = tuple(f"wins_{index}" for index in range(4))
SCHEMA = "".join(
    f'[keyspaces.{name}]\ntype = "tally"\ntriggers.prize_{name} = {{ at_least = 1, groups = ["payer"] }}\n'
    for name in KEYSPACES
)
LISTED_NAMES = ("eu-1", "eu-4") if IS_CONTROL else ("eu-4", "eu-1")
DELIVERY_TIMEOUT_SECONDS = 22


def check_delivery(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA, replica_count=6)
    webhook = Webhook(cluster)
    connectors = [
        Connector(cluster, name, LISTED_NAMES, build_webhook_sink(webhook.url, f"prize_{name}")) for name in KEYSPACES
    ]
    for connector in connectors:
        connector.require_activity()
    partition_network(cluster, SIX_NAMES[:3], SIX_NAMES[3:])
    time.sleep(3)
    for name in KEYSPACES:
        retry_update(cluster, "eu-1", "TALLY", f"{name}:ada", "match-1")
    require_equal(wait_until(lambda: len(set(webhook.list_keys())) == len(KEYSPACES), 20), True, "the prizes of eu-1")
    for name in KEYSPACES:
        time.sleep(1)
        retry_update(cluster, "eu-4", "TALLY", f"{name}:bob", "match-2")

    def list_missing_keys() -> list[str]:
        return sorted({f"{name}:bob" for name in KEYSPACES} - set(webhook.list_keys()))

    are_delivered = wait_until(lambda: not list_missing_keys(), DELIVERY_TIMEOUT_SECONDS)
    statuses = [connector.get_health_status() for connector in connectors]
    return Verdict(are_delivered, f"undelivered: {list_missing_keys()}; /health is {statuses}")


run_checks(check_delivery)

"""A sink delivers the prizes of every region that it lists, also while its first region is cut off from the others.

Steps: the only connector lists eu and then us, and reaches both. Partition eu from us. One player then wins the prize in each.
With CONTROL=1, there is no partition.
Promises: G14 (thresholds continue on both sides), N9.
Expected: each prize causes one call, within 30 s.

Tags: hang
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, FEED_SCHEMA, US_NAMES, Cluster, Verdict, run_checks, wait_until


def check_delivery(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=FEED_SCHEMA)
    webhook = Webhook(cluster)
    connector = Connector(cluster, "connector", EU_NAMES + US_NAMES, build_webhook_sink(webhook.url))
    connector.require_activity()
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", "match-1")
    retry_update(cluster, "us-1", "TALLY", "wins:bob", "match-2")
    expected_keys = ["wins:ada", "wins:bob"]
    wait_until(lambda: set(webhook.list_keys()) == set(expected_keys), 30)
    summary = f"delivered {webhook.list_keys()}, expected {expected_keys}; /health is {connector.get_health_status()}"
    return Verdict(webhook.list_keys() == expected_keys, summary)


run_checks(check_delivery)

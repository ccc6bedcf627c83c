"""A sink delivers the prizes of every region that it lists, also while its first region is cut off from the others.

Steps: the only connector lists eu and then us, and reaches both. Partition eu from us. One player then wins the prize in each.
In the second check, us is stopped, so its prizes could not arrive. With CONTROL=1, there is no partition and no stop.
Promises: G14 (thresholds continue on both sides), N9.
Expected: each prize causes one call, within 30 s. `/health` reports the region that the connector cannot reach.

Tags: hang
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, FEED_SCHEMA, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until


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


def check_health(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=FEED_SCHEMA)
    connector = Connector(
        cluster, "connector", EU_NAMES + US_NAMES, build_webhook_sink(f"http://{cluster.allocate_address()}/")
    )
    connector.require_activity()
    require_equal(wait_until(lambda: connector.get_health_status() == 200, 30), True, "health of the connector")
    if IS_CONTROL:
        return Verdict(True, "/health is 200")
    cluster.run_action("stop", *US_NAMES)
    is_reported = wait_until(lambda: '"sinks.payout.regions":false' in connector.fetch_page("/health")[1], 40)
    return Verdict(is_reported, f"without us, /health is {connector.fetch_page('/health')}")


run_checks(check_delivery, check_health)

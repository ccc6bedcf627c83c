"""A standby delivers the prizes of its region while the active sink's region cannot receive them.

Steps: eu and us each have a connector that lists only its own region. That of eu is active. Block the messages from us to eu.
A player then wins the prize in us. With CONTROL=1, both directions are blocked.
Promises: N15 (each side of a partition has an active instance), G13 and G14 (thresholds continue on both sides), N9.
Expected: the prize is delivered within 20 s.

Tags: hang
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, FEED_SCHEMA, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until


def check_delivery(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=FEED_SCHEMA)
    webhook = Webhook(cluster)
    config = build_webhook_sink(webhook.url)
    eu_connector = Connector(cluster, "eu-connector", EU_NAMES, config)
    eu_connector.require_activity()
    us_connector = Connector(cluster, "us-connector", US_NAMES, config)
    retry_update(cluster, "us-1", "TALLY", "wins:ada", "match-1")
    require_equal(wait_until(webhook.list_keys, 30), True, "a delivery before the cut")

    cluster.run_action("partition", "us", "eu", *([] if IS_CONTROL else ["--one-way"]))
    retry_update(cluster, "us-1", "TALLY", "wins:bob", "match-2")
    is_delivered = wait_until(lambda: "wins:bob" in webhook.list_keys(), 20)
    states = [
        f"{connector.name} has {connector.get_metric('active_triggers')} active triggers and /health {connector.get_health_status()}"
        for connector in (us_connector, eu_connector)
    ]
    return Verdict(is_delivered, f"delivered {webhook.list_keys()}, expected wins:bob; {'; '.join(states)}")


run_checks(check_delivery)

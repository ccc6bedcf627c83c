"""A standby delivers a prize that the active sink does not receive, also behind a full page of events that always fail.

Steps: eu and us each have a connector that lists only its own region. That of eu is active. Block the messages from us to eu.
In us, 1,100 players win prizes that the webhook rejects, and then bob wins one. With CONTROL=1, only 10 are rejected.
Promises: N15, N9 (an event that fails delays no other).
Expected: the prize of bob is delivered within 60 s.

Tags: hang
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, FEED_SCHEMA, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

REJECTED_COUNT = 10 if IS_CONTROL else 1100


def check_delivery(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=FEED_SCHEMA)
    webhook = Webhook(cluster)
    webhook.select_status = lambda event: 200 if event["key"] == "wins:bob" else 400
    config = build_webhook_sink(webhook.url)
    Connector(cluster, "eu-connector", EU_NAMES, config).require_activity()
    standby = Connector(cluster, "us-connector", US_NAMES, config)
    require_equal(wait_until(lambda: "on standby" in standby.read_log(), 20), True, "start of the standby")
    cluster.run_action("partition", "us", "eu", "--one-way")
    cluster.write_updates("us-1", *[("TALLY", f"wins:{index}", "match") for index in range(REJECTED_COUNT)])
    retry_update(cluster, "us-1", "TALLY", "wins:bob", "match")
    is_delivered = wait_until(webhook.list_keys, 60)
    return Verdict(is_delivered, f"delivered {webhook.list_keys()}, expected wins:bob")


run_checks(check_delivery)

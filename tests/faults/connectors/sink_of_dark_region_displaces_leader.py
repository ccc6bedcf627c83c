"""The sink of a cut-off region does not stop the sink of a healthy region from delivering that region's prizes.

Steps: three regions have spanning members, so the connector's keyspace of heartbeats survives a region. `wins` has
`survives = "failure_group"`, as in a converted cluster. One connector lists us and then eu, and is active. A standby lists eu and
then us, as the manual recommends. Cut the replicas of eu off from their peers. 10 s later, a player wins the prize in us.
With CONTROL=1, the standby lists only eu.
Promises: N15 (each side of a partition has an active instance), G14 (thresholds continue on both sides), N9.
Expected: the prize is delivered within 20 s.

Tags: hang
"""

import time

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, start_spanning_cluster

SCHEMA = """
[keyspaces.wins]
type = "tally"
survives = "failure_group"
triggers.prize = { at_least = 1, groups = ["payer"] }
"""


def check_delivery(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, schema=SCHEMA)
    webhook = Webhook(cluster)
    config = build_webhook_sink(webhook.url)
    us_connector = Connector(cluster, "us-connector", US_NAMES + EU_NAMES, config)
    us_connector.require_activity()
    eu_connector = Connector(cluster, "eu-connector", EU_NAMES if IS_CONTROL else EU_NAMES + US_NAMES, config)
    retry_update(cluster, "us-1", "TALLY", "wins:ada", "match-1")
    require_equal(wait_until(webhook.list_keys, 30), True, "a delivery before the cut")

    cut_off_regions(cluster, "eu")
    time.sleep(10)
    retry_update(cluster, "us-1", "TALLY", "wins:bob", "match-2")
    is_delivered = wait_until(lambda: "wins:bob" in webhook.list_keys(), 20)
    states = [
        f"{connector.name} has {connector.get_metric('active_triggers')} active triggers and /health {connector.get_health_status()}"
        for connector in (us_connector, eu_connector)
    ]
    return Verdict(is_delivered, f"delivered {webhook.list_keys()}, expected wins:bob; {'; '.join(states)}")


run_checks(check_delivery)

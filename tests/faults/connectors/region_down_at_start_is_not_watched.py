"""A sink watches every listed region, also if the listed address of one does not reply when the sink starts.

Steps: a cluster has two shards in eu and us, so one address in each region suffices. Kill the listed replica of us, start the
connector, and partition eu from us. The connector reaches the five other replicas of us, where a prize fires. CONTROL=1 kills that
replica after the start of the connector. In the second check, a cluster has no shards, and us is stopped before the start, or with
CONTROL=1 after it.
Promises: H13, G14, N9, N17; docs/connectors.md#failover ("The prizes of a region therefore arrive during a partition if some
instance lists and reaches that region") and docs/connectors.md#monitoring (the component `regions`).
Expected: the prize arrives within 25 s. In the second check, `/health` reports `regions` within 25 s.

Tags: hang
"""

import time

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, FEED_SCHEMA, US_NAMES, Cluster, Verdict, run_checks, wait_until
from region_outages import list_names
from sharded_cluster import start_shards


def start_sink(cluster: Cluster, listed_names: list[str], killed_names: list[str], url: str) -> Connector:
    if not IS_CONTROL:
        cluster.kill_replicas(*killed_names)
    connector = Connector(cluster, "connector", listed_names, build_webhook_sink(url))
    connector.require_activity()
    time.sleep(1)
    if IS_CONTROL:
        cluster.kill_replicas(*killed_names)
    return connector


def check_delivery(cluster: Cluster) -> Verdict:
    shards, webhook = start_shards(cluster, 2, "eu,us", schema=FEED_SCHEMA), Webhook(cluster)
    eu_name, us_name = (list_names(cluster, region)[0] for region in ("eu", "us"))
    connector = start_sink(cluster, [eu_name, us_name], [us_name], webhook.url)
    cluster.run_action("partition", "eu", "us")
    writer_name = list_names(cluster, "us")[-1]
    key = shards.build_key("wins:player#", cluster.replicas[writer_name]["shard"])
    retry_update(cluster, writer_name, "TALLY", key, "match-1")
    is_delivered = wait_until(webhook.list_keys, 25)
    return Verdict(
        is_delivered, f"delivered {webhook.list_keys()}, expected {key}; /health is {connector.get_health_status()}"
    )


def check_health(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=FEED_SCHEMA)
    connector = start_sink(cluster, [*EU_NAMES, *US_NAMES], list(US_NAMES), f"http://{cluster.allocate_address()}/")
    is_reported = wait_until(lambda: '"sinks.payout.regions":false' in connector.fetch_page("/health")[1], 25)
    return Verdict(is_reported, f"without us, /health is {connector.get_health_status()}")


run_checks(check_delivery, check_health)

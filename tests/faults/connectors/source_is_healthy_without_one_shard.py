"""The `/health` of a source fails while one shard is down, also if the messages for the other shard succeed.

Steps: shard 1 of two is killed. Ten messages a second are published for each shard. CONTROL=1 publishes only those for shard 1.
Promises: N17; docs/connectors.md#monitoring ("`/health` replies 503 if a source or sink has failed for 5 s, even for only one shard").
Expected: `/health` replies 503 within 25 s.

Tags: promise
"""

import itertools

from connectors_support import Connector, NatsServer
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import start_shards

SCHEMA = '[keyspaces.wins]\ntype = "tally"\nprogress_cap = 1000000\n'


def check_health(cluster: Cluster) -> Verdict:
    shards, nats = start_shards(cluster, 2, schema=SCHEMA), NatsServer(cluster)
    keys = [shards.build_key("wins:player#", shard) for shard in ([1] if IS_CONTROL else [0, 1])]
    config = nats.build_source('{ key = "{key}", event_id = "{id}" }')
    connector = Connector(cluster, "connector", shards.list_names(0), config)
    require_equal(wait_until(lambda: connector.get_health_status() == 200, 30), True, "health of the connector")
    cluster.run_action("kill", "shard-1")
    event_ids = itertools.count()

    def publish_and_check_health() -> bool:
        for key in keys:
            nats.publish_messages([{"id": next(event_ids), "key": key}])
        return connector.get_health_status() == 503

    is_reported = wait_until(publish_and_check_health, 25)
    summary = (
        f"/health is {connector.get_health_status()} with {nats.count_unacknowledged_messages()} unacknowledged messages "
        f"and {connector.get_metric('messages_total', 'retried')} retries"
    )
    return Verdict(is_reported, summary)


run_checks(check_health)

"""A shard that is down does not stop the messages of the other shards, however many it has, and loses none of its own.

Steps: shard 1 of two is killed. 70,000 messages for its keys are published, which exceeds the window of a source. 100 messages for a
key of shard 0 follow. The connector is then killed, and restarted with the shard. This is done with NATS and with Kafka.
With CONTROL=1, shard 1 has 7,000 messages.
Promises: H3, and docs/connectors.md#sources (other messages pass a retried one).
Expected: those 100 count within 45 s, and after the restart all others do.
It needs the package `confluent-kafka` for its mock broker.

Tags: hang, slow
"""

from functools import partial

from connectors_support import Connector, KafkaMock, NatsServer
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import start_shards

RETRIED_COUNT, OTHER_COUNT = 7_000 if IS_CONTROL else 70_000, 100
SCHEMA = '[keyspaces.wins]\ntype = "tally"\nprogress_cap = 1000000\n'


def check_source(broker_type: type[NatsServer | KafkaMock], cluster: Cluster) -> Verdict:
    shards, broker = start_shards(cluster, 2, schema=SCHEMA), broker_type(cluster)
    live_key, failed_key = (shards.build_key("wins:player#", shard) for shard in range(2))
    broker.publish_messages([{"id": 0, "key": live_key}])
    config = broker.build_source('{ key = "{key}", event_id = "{id}" }')
    connector = Connector(cluster, "connector", shards.list_names(0), config)
    require_equal(wait_until(lambda: connector.get_health_status() == 200, 30), True, "health of the connector")
    cluster.run_action("kill", "shard-1")
    broker.publish_messages([{"id": index, "key": failed_key} for index in range(RETRIED_COUNT)])
    broker.publish_messages([{"id": index, "key": live_key} for index in range(OTHER_COUNT)])
    wait_until(lambda: shards.execute_command("PROGRESS", live_key) == OTHER_COUNT, 45)
    live_count = shards.execute_command("PROGRESS", live_key)
    cluster.kill_replicas("connector")
    cluster.run_action("restart", "shard-1")
    connector.start_connector()
    wait_until(lambda: shards.execute_command("PROGRESS", failed_key) == RETRIED_COUNT, 90)
    counts = live_count, shards.execute_command("PROGRESS", failed_key), connector.get_metric("lost_messages")
    summary = f"{broker_type.__name__}: the healthy shard, the restarted one and lost_messages have {counts}"
    return Verdict(counts == (OTHER_COUNT, RETRIED_COUNT, 0), summary)


run_checks(partial(check_source, NatsServer), partial(check_source, KafkaMock))

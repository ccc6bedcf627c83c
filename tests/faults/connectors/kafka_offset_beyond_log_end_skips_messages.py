"""A Kafka source commits its progress also if the group's offset is beyond the end of the partition.

Steps: the group has the offset 20, and the partition has only 5 messages, as after a truncation or a failover to a mirror. The
source resets to the earliest message, applies all 5, and is stopped with SIGTERM. 25 more messages arrive, and it starts again.
CONTROL=1 gives the group the offset 0.
Promises: N1 (a connector can be stopped at any time), N2 (no offset is committed beyond an unapplied message).
Expected: all 30 messages count.
It needs the package `confluent-kafka` for its mock broker.

Tags: loss
"""

import time

import confluent_kafka
from connectors_support import Connector, KafkaMock
from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

GROUP_OFFSET, FIRST_COUNT, TOTAL_COUNT = 0 if IS_CONTROL else 20, 5, 30
SCHEMA = '[keyspaces.wins]\ntype = "tally"\nprogress_cap = 1000\n'


def check_wins(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    kafka = KafkaMock(cluster)
    messages = [{"id": index, "winner": "ada"} for index in range(TOTAL_COUNT)]
    kafka.publish_messages(messages[:FIRST_COUNT])
    consumer = confluent_kafka.Consumer({"bootstrap.servers": kafka.proxy.address, "group.id": "db", "log_level": 0})
    consumer.commit(offsets=[confluent_kafka.TopicPartition("matches", 0, GROUP_OFFSET)], asynchronous=False)

    def count_wins() -> int:
        return cluster.execute_command("eu-1", "PROGRESS", "wins:ada")

    config = kafka.build_source('{ key = "wins:{winner}", event_id = "{id}" }')
    connector = Connector(cluster, "connector", EU_NAMES, config)
    require_equal(wait_until(lambda: count_wins() == FIRST_COUNT, 40), True, "consumption of the first messages")
    time.sleep(6)
    connector.process.terminate()
    require_equal(connector.process.wait(), 0, "exit status of the connector")
    [partition] = consumer.committed([confluent_kafka.TopicPartition("matches", 0)], timeout=30)
    consumer.close()

    kafka.publish_messages(messages[FIRST_COUNT:])
    connector.start_connector()
    require_equal(wait_until(lambda: count_wins() > FIRST_COUNT, 60), True, "consumption after the restart")
    has_all_wins = wait_until(lambda: count_wins() == TOTAL_COUNT, 8)
    summary = (
        f"after {FIRST_COUNT} messages, the group's offset was {partition.offset}; "
        f"{count_wins()} of {TOTAL_COUNT} messages counted; /health is {connector.get_health_status()}"
    )
    return Verdict(has_all_wins, summary)


run_checks(check_wins)

"""A Kafka batch that always fails its checksum stops only its own partition, and is not skipped.

Steps: a proxy flips a bit of a message of partition 0 in every reply. Another message follows it. Partition 1 then gets 20 messages,
one after another. At the end, the proxy stops flipping. With CONTROL=1, it flips no bit.
Promises: docs/connectors.md#brokers.
Expected: those 20 count and are committed while `/health` fails, without a restart of the consumer. In the end, all messages count.
It needs the package `confluent-kafka` for its mock broker.

Tags: hang
"""

import time

from connectors_support import Connector, KafkaMock
from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

OTHER_COUNT = 20
SCHEMA = '[keyspaces.wins]\ntype = "tally"\nprogress_cap = 1000\n'


def check_partitions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    kafka = KafkaMock(cluster)
    kafka.proxy.rewrite_reply = lambda reply: kafka.advertise_proxy(
        reply if IS_CONTROL else reply.replace(b'"ada"', b'"aea"')
    )
    for name in ("kim", "ada", "eve"):
        kafka.publish_messages([{"id": 1, "winner": name}])
    config = kafka.build_source('{ key = "wins:{winner}", event_id = "{id}" }')
    connector = Connector(cluster, "connector", EU_NAMES, config)

    def list_counts() -> list[int]:
        return [cluster.execute_command("eu-1", "PROGRESS", f"wins:{name}") for name in ("kim", "bob", "ada", "eve")]

    require_equal(wait_until(lambda: list_counts()[0], 40), True, "the first message")
    for index in range(OTHER_COUNT):
        kafka.publish_messages([{"id": index, "winner": "bob"}], partition=1)
        time.sleep(0.5)

    def read_state() -> tuple[list[int], int, int]:
        return list_counts(), connector.get_metric("lag_messages"), connector.get_health_status()

    states, final_state = [], ([1, OTHER_COUNT, 1, 1], 0, 200)
    expected_states = [final_state if IS_CONTROL else ([1, OTHER_COUNT, 0, 0], 2, 503), final_state]
    for expected in expected_states:
        wait_until(lambda expected=expected: read_state() == expected, 30)
        states.append(read_state())
        kafka.proxy.rewrite_reply = kafka.advertise_proxy
    restart_count = connector.read_log().count("cannot read topic")
    summary = f"the wins, the lag and /health were {states}, after {restart_count} restarts of the consumer"
    return Verdict(states == expected_states and restart_count == 0, summary)


run_checks(check_partitions)

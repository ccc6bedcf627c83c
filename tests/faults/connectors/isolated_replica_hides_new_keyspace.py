"""A source uses a keyspace that is added while its first replica is cut off from its peers.

Steps: one region. A source lists all three replicas, and counts each match in `wins` and in the quest of its day. Isolate eu-1 from
its peers, and add the keyspace of day 2 at eu-2. Publish a match of day 2. With CONTROL=1, eu-3 is isolated instead.
Promises: G7 (one failed replica stops nothing), N5 (a message is retried only until its keyspace exists).
Expected: the win counts within 20 s.

Tags: hang
"""

import time

from connectors_support import Connector, NatsServer
from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, run_checks

SCHEMA = 'keyspaces = { wins.type = "tally(100)", quests_1.type = "tally(3)" }'
UPDATES = '{ key = "wins:{winner}", event_id = "{id}" }, { key = "quests_{day}:{winner}", event_id = "{id}" }'


def check_new_keyspace(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    nats = NatsServer(cluster)
    connector = Connector(cluster, "connector", EU_NAMES, nats.build_source(UPDATES))
    nats.publish_messages([{"id": 1, "winner": "bob", "day": 1}])
    cluster.require_replies(["eu-2"], ("PROGRESS", "wins:bob"), 1)

    cluster.run_action("isolate", "eu-3" if IS_CONTROL else "eu-1")
    time.sleep(4)
    schema_path = cluster.write_file("day-2.toml", 'keyspaces.quests_2.type = "tally(3)"')
    cluster.run_latchdb("schema", "apply", schema_path, at="eu-2")
    nats.publish_messages([{"id": 2, "winner": "ada", "day": 2}])
    [win_count] = cluster.wait_for_replies(["eu-2"], ("PROGRESS", "wins:ada"), 1)
    summary = f"wins:ada is {win_count}, expected 1; the connector logged {connector.read_log().splitlines()[-1]!r}"
    return Verdict(win_count == 1, summary)


run_checks(check_new_keyspace)

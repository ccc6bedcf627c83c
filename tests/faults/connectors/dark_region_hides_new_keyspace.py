"""A connector that lists two regions uses a keyspace that is added while its first region is cut off.

Steps: three regions have spanning members. One connector lists the replicas of eu, and then those of us. Its source counts each
match in `wins` and in the quest of its day, and its sink delivers `quest_*`. Cut eu off from its peers, and add the keyspace of
day 2 in us. Publish a match of day 2 for ada, and complete bob's quest of day 2 directly in us.
With CONTROL=1, the keyspace is added before the cut.
Promises: D2, D4 (keyspaces and triggers can be added during an outage), N5, N14 (a prefix covers later triggers).
Expected: within 20 s, ada's win counts, and both quests are delivered.

Tags: hang
"""

import time

from connectors_support import Connector, NatsServer, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, start_spanning_cluster

WINS_SCHEMA = 'keyspaces.wins = { type = "tally(100)", survives = "region" }\n'
UPDATES = '{ key = "wins:{winner}", event_id = "{id}" }, { key = "quests_{day}:{winner}", event_id = "{id}" }'


def build_quest_schema(day: int) -> str:
    trigger = f'triggers.quest_{day} = {{ at_least = 1, groups = ["payer"] }}'
    return f'keyspaces.quests_{day} = {{ type = "tally", survives = "region", {trigger} }}\n'


def check_new_keyspace(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, schema=WINS_SCHEMA + build_quest_schema(1))
    nats, webhook = NatsServer(cluster), Webhook(cluster)
    config = nats.build_source(UPDATES) + build_webhook_sink(webhook.url, "quest_*")
    connector = Connector(cluster, "connector", EU_NAMES + US_NAMES, config)
    connector.require_activity()
    schema_path = cluster.write_file("day-2.toml", build_quest_schema(2))
    if IS_CONTROL:
        cluster.run_latchdb("schema", "apply", schema_path, at="us-1")
        time.sleep(2)

    cut_off_regions(cluster, "eu")
    nats.publish_messages([{"id": 1, "winner": "cy", "day": 1}])
    require_equal(wait_until(webhook.list_keys, 60), True, "delivery of a quest of day 1 during the cut")
    cluster.run_latchdb("schema", "apply", schema_path, at="us-1")
    nats.publish_messages([{"id": 2, "winner": "ada", "day": 2}])
    retry_update(cluster, "us-1", "TALLY", "quests_2:bob", 3)

    expected_keys = {"quests_2:ada", "quests_2:bob"}
    wait_until(lambda: expected_keys <= set(webhook.list_keys()), 20)
    missing_keys = sorted(expected_keys - set(webhook.list_keys()))
    win_count = cluster.execute_command("us-1", "PROGRESS", "wins:ada")
    summary = (
        f"undelivered: {missing_keys}; wins:ada is {win_count}, expected 1; /health: {connector.fetch_page('/health')}"
    )
    return Verdict(not missing_keys and win_count == 1, summary)


run_checks(check_new_keyspace)

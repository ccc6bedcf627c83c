"""A ban withholds the prize of a player whose name has braces, if the player's keys have hash tags.

Steps: a source writes `wins:{{{winner}}}`, as the manual advises for shards, and a sink has the documented `verdict`.
`MAX bans:{clan}eve 1` bans the player `{clan}eve`. Publish a win of that player. With CONTROL=1, the player is `[clan]eve`.
Promise: N16 (docs/connectors.md: a ban of the name without its hash tag counts, so `bans:ada` covers `wins:{ada}`).
Expected: the webhook gets no call.

Tags: wrong
"""

from connectors_support import Connector, NatsServer, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = """
[keyspaces]
wins = { type = "tally", triggers.prize = { at_least = 1, groups = ["payer"] } }
verdicts = { type = "slots(1)" }
bans = { type = "max", sealable = true }
"""
PLAYER = "[clan]eve" if IS_CONTROL else "{clan}eve"
UPDATES = '{ key = "wins:{{{winner}}}", event_id = "{id}" }'
VERDICT = 'verdict = { keyspace = "verdicts", ban_key = "bans:{name}" }'


def check_ban(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    nats, webhook = NatsServer(cluster), Webhook(cluster)
    cluster.write_updates("eu-1", ("MAX", f"bans:{PLAYER}", 1))
    cluster.require_replies(EU_NAMES, ("ATLEAST", f"bans:{PLAYER}", 1), 1)
    config = nats.build_source(UPDATES) + build_webhook_sink(webhook.url, settings=VERDICT)
    connector = Connector(cluster, "connector", EU_NAMES, config)
    nats.publish_messages([{"id": 1, "winner": PLAYER}])
    is_handled = wait_until(lambda: webhook.list_keys() or connector.get_metric("events_total", "withheld"), 30)
    require_equal(is_handled, True, "handling of the event")
    return Verdict(not webhook.list_keys(), f"after the ban of {PLAYER}, the webhook got {webhook.list_keys()}")


run_checks(check_ban)

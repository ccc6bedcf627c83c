"""A ban of a name without its hash tag also counts if a key layout has located that name.

Steps: ban `eve`. Start a sink with `ban_key = "bans:{suffix}"` and the manual's layout `quests_{month}:{day}/{player}`. Fire the prizes
`quests_01:09/{eve}` and `quests_01:09/{ada}`, whose hash tags keep the keys of a player in one shard.
CONTROL=1 has the same keys, and no layout.
Promises: N16, and docs/connectors.md#disqualification ("A ban of the name without its hash tag counts too").
Expected: the webhook gets the prize of `ada`, and not that of `eve`.

Tags: wrong
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until

SCHEMA = """
[keyspaces]
quests_01 = { type = "tally", triggers.prize = { at_least = 1, groups = ["payer"] } }
verdicts = { type = "slots(1)" }
bans = { type = "max" }
"""
LAYOUTS = "" if IS_CONTROL else ', key_layouts = ["quests_{month}:{day}/{player}"]'
VERDICT = f'verdict = {{ keyspace = "verdicts", ban_key = "bans:{{suffix}}"{LAYOUTS} }}'
BANNED_KEY, OTHER_KEY = "quests_01:09/{eve}", "quests_01:09/{ada}"


def check_ban(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    webhook = Webhook(cluster)
    cluster.write_updates("eu-1", ("MAX", "bans:eve", 1))
    cluster.require_replies(EU_NAMES, ("ATLEAST", "bans:eve", 1), 1)
    Connector(cluster, "connector", EU_NAMES, build_webhook_sink(webhook.url, "prize", VERDICT)).require_activity()
    cluster.write_updates("eu-1", *(("TALLY", key, "match-1") for key in (BANNED_KEY, OTHER_KEY)))
    wait_until(lambda: OTHER_KEY in webhook.list_keys(), 15)
    wait_until(lambda: read_events(cluster, "eu-1", "prize", "payer") == [], 5)
    paid_keys = sorted(set(webhook.list_keys()))
    return Verdict(paid_keys == [OTHER_KEY], f"the webhook got {paid_keys}, expected {[OTHER_KEY]}")


run_checks(check_ban)

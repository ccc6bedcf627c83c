"""A banned player is not paid if a hash tag encloses several fields of a key layout.

Steps: ban `eve`. Start a sink with the layout `w:{day}/{player}`, and fire the prizes `w:{09/eve}` and `w:{09/ada}`.
CONTROL=1 has the layout `w:{{{day}/{player}}}`.
Promises: N16, and docs/connectors.md#disqualification.
Expected: the webhook gets the prize of `ada`, and not that of `eve`.

Tags: wrong
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until

SCHEMA = """
[keyspaces]
w = { type = "tally", triggers.prize = { at_least = 1, groups = ["payer"] } }
verdicts = { type = "slots(1)" }
bans = { type = "max" }
"""
LAYOUT = "w:{{{day}/{player}}}" if IS_CONTROL else "w:{day}/{player}"
VERDICT = f'verdict = {{ keyspace = "verdicts", ban_key = "bans:{{name}}", key_layouts = ["{LAYOUT}"] }}'
BANNED_KEY, OTHER_KEY = "w:{09/eve}", "w:{09/ada}"


def check_ban(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    webhook = Webhook(cluster)
    cluster.write_updates("eu-1", ("MAX", "bans:eve", 1))
    Connector(cluster, "connector", EU_NAMES, build_webhook_sink(webhook.url, "prize", VERDICT)).require_activity()
    cluster.write_updates("eu-1", *(("TALLY", key, "match-1") for key in (BANNED_KEY, OTHER_KEY)))
    wait_until(lambda: OTHER_KEY in webhook.list_keys(), 15)
    wait_until(lambda: read_events(cluster, "eu-1", "prize", "payer") == [], 2)
    paid_keys = sorted(set(webhook.list_keys()))
    return Verdict(paid_keys == [OTHER_KEY], f"the webhook got {paid_keys}, expected {[OTHER_KEY]}")


run_checks(check_ban)

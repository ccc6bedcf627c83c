"""A layout of the source of a move does not override the layout that names the destination.

Steps: move `wins`, whose keys are `wins:PLAYER`, to `wins_v2`, whose new keys are `wins_v2:DAY/PLAYER`. Ban `eve`. Start a sink with the
layouts `wins:{player}` and `wins_v2:{day}/{player}`, in that order. Fire the prizes `wins_v2:09/eve` and `wins_v2:09/ada`.
CONTROL=1 adds `wins_v2` to the initial schema instead of moving `wins`.
Promise: N16.
Expected: the webhook gets the prize of `ada`, and not that of `eve`.

Tags: wrong
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until

WINS = '{ type = "tally", triggers.prize = { at_least = 1, groups = ["payer"] } }'
INITIAL_NAME = "wins_v2" if IS_CONTROL else "wins"
SCHEMA = f'[keyspaces]\n{INITIAL_NAME} = {WINS}\nverdicts = {{ type = "slots(1)" }}\nbans = {{ type = "max" }}\n'
LAYOUTS = '["wins:{player}", "wins_v2:{day}/{player}"]'
VERDICT = f'verdict = {{ keyspace = "verdicts", ban_key = "bans:{{name}}", key_layouts = {LAYOUTS} }}'
BANNED_KEY, OTHER_KEY = "wins_v2:09/eve", "wins_v2:09/ada"


def check_ban(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    if not IS_CONTROL:
        schema_path = cluster.write_file("moved.toml", f"[keyspaces]\nwins_v2 = {WINS}\n")
        cluster.run_latchdb("schema", "move", "wins", "wins_v2", "--schema", schema_path, "--yes", at="eu-1")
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

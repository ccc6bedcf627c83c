"""A sink with `key_layouts` withholds the prize of a banned player after a move of the prize's keyspace.

Steps: start a sink with `ban_key = "bans:{name}"` and the layout `wins:{day}/{player}`. Ban `eve`, and fire a prize of `eve` and one
of `ada`. Move `wins` to `wins_v2`, and fire another prize for each of them there.
CONTROL=1 omits the move.
Promise: N16.
Expected: the webhook gets no prize of `eve`.

Tags: wrong
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

WINS = '{ type = "tally", triggers.prize = { at_least = 1, groups = ["payer"] } }'
SCHEMA = f'[keyspaces]\nwins = {WINS}\nverdicts = {{ type = "slots(1)" }}\nbans = {{ type = "max" }}\n'
VERDICT = 'verdict = { keyspace = "verdicts", ban_key = "bans:{name}", key_layouts = ["wins:{day}/{player}"] }'


def check_ban(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    webhook = Webhook(cluster)
    cluster.write_updates("eu-1", ("MAX", "bans:eve", 1))
    cluster.require_replies(EU_NAMES, ("ATLEAST", "bans:eve", 1), 1)
    connector = Connector(cluster, "connector", EU_NAMES, build_webhook_sink(webhook.url, "prize", VERDICT))
    connector.require_activity()

    def fire_prizes(prefix: str) -> None:
        cluster.write_updates("eu-1", *(("TALLY", f"{prefix}/{player}", "match-1") for player in ("eve", "ada")))
        wait_until(lambda: f"{prefix}/ada" in webhook.list_keys(), 10)
        wait_until(lambda: read_events(cluster, "eu-1", "prize", "payer") == [], 10)

    fire_prizes("wins:08")
    require_equal(set(webhook.list_keys()), {"wins:08/ada"}, "paid keys before the move")
    if not IS_CONTROL:
        schema_path = cluster.write_file("moved.toml", f"[keyspaces]\nwins_v2 = {WINS}\n")
        cluster.run_latchdb("schema", "move", "wins", "wins_v2", "--schema", schema_path, "--yes", at="eu-1")
    fire_prizes("wins:09" if IS_CONTROL else "wins_v2:09")
    paid_keys = sorted(set(webhook.list_keys()))
    summary = f"the webhook got {paid_keys}, expected no key of eve; /health is {connector.get_health_status()}"
    return Verdict(not any(key.endswith("/eve") for key in paid_keys), summary)


run_checks(check_ban)

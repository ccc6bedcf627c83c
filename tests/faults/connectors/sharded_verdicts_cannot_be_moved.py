"""With shards, the keyspace of the verdicts can be moved, as it must be to change its `survives` or `home_region`.

Steps: a cluster has two shards, and every key of the application has a hash tag. A sink with `verdict` delivers one prize. Then move
`verdicts` to `verdicts_v2`. With CONTROL=1, no prize fires before the move.
Promises: D16; docs/connectors.md#disqualification ("A sink follows a move of either keyspace", and "give `verdicts`
`survives = "region"` if payouts must continue").
Expected: the move succeeds, and a later prize arrives within 20 s.

Tags: promise
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import start_shards

SCHEMA = """
[keyspaces]
wins = { type = "tally", triggers.prize = { at_least = 1, groups = ["payer"] } }
verdicts = { type = "slots(1)" }
bans = { type = "max", sealable = true }
"""
VERDICT = 'verdict = { keyspace = "verdicts", ban_key = "bans:{name}" }'


def check_move(cluster: Cluster) -> Verdict:
    shards, webhook = start_shards(cluster, 2, schema=SCHEMA), Webhook(cluster)
    connector = Connector(cluster, "sink", list(cluster.replicas), build_webhook_sink(webhook.url, settings=VERDICT))
    connector.require_activity()
    if not IS_CONTROL:
        shards.write_updates(("TALLY", "wins:{ada}", "match-1"))
        require_equal(wait_until(webhook.list_keys, 20), True, "delivery of the first prize")
    path = cluster.write_file("moved.toml", SCHEMA.replace("verdicts", "verdicts_v2"))
    arguments = ("schema", "move", "verdicts", "verdicts_v2", "--schema", path, "--yes")
    has_succeeded, output = cluster.try_latchdb(*arguments, at=shards.first_names[0])
    if not has_succeeded:
        return Verdict(False, output)
    shards.write_updates(("TALLY", "wins:{bob}", "match-2"))
    is_delivered = wait_until(lambda: "wins:{bob}" in webhook.list_keys(), 20)
    return Verdict(is_delivered, f"the delivered prizes are {webhook.list_keys()}")


run_checks(check_move)

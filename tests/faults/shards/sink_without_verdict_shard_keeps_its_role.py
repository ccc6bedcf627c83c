"""If the active instance of a sink cannot reach the shard of some verdicts, a standby that can delivers those prizes.

Steps: eu and us have two shards, and the verdicts have their home in us. The connector of eu is active, and that of us is on
standby. Kill the eu replicas of shard 0. 16 prizes of shard 1 then fire in us. The key of each verdict is in
either shard. With CONTROL=1, the connector of eu is killed too.
Promises: N15, N16, G31, H3 (a failed shard affects only its own keys).
Expected: the webhook gets every prize within 25 s.

Tags: hang
"""

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import start_shards

PRIZE_COUNT = 16
SCHEMA = """
[keyspaces]
wins = { type = "tally", triggers.prize = { at_least = 1, groups = ["payer"] } }
verdicts = { type = "slots(1)", home_region = "us" }
"""
VERDICT = 'verdict = { keyspace = "verdicts" }'


def check_takeover(cluster: Cluster) -> Verdict:
    shards, webhook = start_shards(cluster, 2, "eu,us", schema=SCHEMA), Webhook(cluster)
    config = build_webhook_sink(webhook.url, settings=VERDICT)
    eu_connector = Connector(cluster, "eu-connector", ["eu-s1-1"], config)
    early_keys = [shards.build_key("wins:early-#", shard) for shard in (0, 1)]
    shards.write_updates(*(("TALLY", key, "match") for key in early_keys))
    require_equal(wait_until(lambda: set(early_keys) <= set(webhook.list_keys()), 30), True, "the first deliveries")
    us_connector = Connector(cluster, "us-connector", ["us-s1-1"], config)

    cluster.kill_replicas("eu-s0-1", "eu-s0-2", "eu-s0-3", *["eu-connector"] * IS_CONTROL)
    keys = {shards.build_key(f"wins:player-{index}-#", 1) for index in range(PRIZE_COUNT)}
    for key in keys:
        retry_update(cluster, "us-s1-1", "TALLY", key, "match")
    is_delivered = wait_until(lambda: keys <= set(webhook.list_keys()), 25)
    roles = [line.partition("sink ")[2] for line in us_connector.read_log().splitlines() if "for shard 1" in line]
    summary = (
        f"{len(keys & set(webhook.list_keys()))} of {PRIZE_COUNT} prizes are delivered; in us, {roles[-1]}; "
        f"eu logged {eu_connector.read_log().splitlines()[-1][-160:]!r}"
    )
    return Verdict(is_delivered, summary)


run_checks(check_takeover)

"""A group without backfill gets no prize for earlier results, although their rule has not counted them yet.

Steps: add the payer with `--no-backfill` (1) directly after a rule with `--backfill` of 12,000 cold results, (2) while the shard that
has the pending events of a win is down, and (3) after a restore, before the replayed results are final.
Promises: docs/guarantees.md#groups-without-backfill, docs/rules.md#when-a-rule-waits.
Expected: the command succeeds only once the rule has counted those results, and the feed stays empty.

Tags: wrong, no_control
"""

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from rule_season import build_win_schema
from sharded_cluster import start_shards

PAYER_SCHEMA = build_win_schema(target_settings='triggers.prize = { at_least = 1, groups = ["payer"] }')
RESULT_COUNT = 12_000


def try_adding_payer(cluster: Cluster, name: str, *options: object) -> bool:
    path = cluster.write_file("payer.toml", PAYER_SCHEMA)
    return cluster.try_latchdb("schema", "apply", path, "--no-backfill", *options, at=name)[0]


def check_empty_feed(cluster: Cluster, name: str, last_key: str, *shard_options: object) -> Verdict:
    require_equal(wait_until(lambda: try_adding_payer(cluster, name), 60), True, "the addition of the payer")
    cluster.require_replies([name], ("ATLEAST", last_key, 1), 1)
    events = cluster.execute_command(name, "FEED", "prize", "payer", *shard_options, "WAIT", 500)[1]
    return Verdict(not events, f"{len(events)} old prizes")


def check_backfill(cluster: Cluster) -> Verdict:
    cluster.start_regions(
        "eu", "--set", "settings.eviction_threshold_bytes=100000", schema='keyspaces.results.type = "slots(1)"'
    )
    cluster.write_updates("eu-1", *(("FILL", f"results:{index}", 0, index) for index in range(RESULT_COUNT)))
    cluster.run_latchdb("schema", "apply", cluster.write_file("rule.toml", build_win_schema()), "--backfill", at="eu-1")
    return check_empty_feed(cluster, "eu-1", f"wins:{RESULT_COUNT - 1}")


def check_other_shard(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=build_win_schema())
    key, name = shards.build_key("wins:#", 0), shards.first_names[0]
    cluster.kill_replicas(*shards.list_names(0))
    shards.write_updates(("FILL", shards.build_key("results:#", 1), 0, key.removeprefix("wins:")))
    cluster.kill_replicas(*shards.list_names(1))
    cluster.start_replicas(*shards.list_names(0))
    cluster.require_readiness(*shards.list_names(0))
    try_adding_payer(cluster, name, "--timeout-seconds", 2)
    cluster.start_replicas(*shards.list_names(1))
    return check_empty_feed(cluster, name, key, "SHARD", 0, 2)


def check_restore(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=build_win_schema())
    cluster.run_latchdb("backup", "empty.backup", at="eu-1")
    cluster.restore_backup("empty.backup", *EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    cluster.write_updates("eu-1", ("FILL", "results:1", 0, "ada"))
    try_adding_payer(cluster, "eu-1", "--earlier-updates-replayed", "--timeout-seconds", 5)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    return check_empty_feed(cluster, "eu-1", "wins:ada")


run_checks(check_backfill, check_other_shard, check_restore)

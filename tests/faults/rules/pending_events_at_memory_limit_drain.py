"""A shard whose memory is full of a rule's pending events drains them, and later runs the rule again over its cold keys.

Steps: on two shards with a small memory limit, kill shard 1. Report results to shard 0 until it refuses them, or
has moved a backlog beyond that limit to disk. Each gives a win in both shards.
Restart shard 1. Then back up and restore the cluster, accept the loss, and seal the results.
Promises: G6, docs/rules.md#when-a-rule-waits.
Expected: results are accepted again, and each acknowledged one has counted once in the final totals.

Tags: hang, no_control
"""

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error
from sharded_cluster import restore_shards, start_shards

SETTING = "settings.memory_limit_bytes=16000000"
# The memory holds under half of these. Whether eviction falls behind, and so causes a refusal, depends on the load.
MAX_RESULT_COUNT = 120_000
SCHEMA = """
[keyspaces.results]
type = "slots(1)"

[keyspaces.results.triggers.count]
outcome = "decided"
updates = [{ key = "wins:{value.winner}", event_id = "{name}" }, { key = "wins:{value.partner}", event_id = "{name}" }]

[keyspaces.wins]
type = "tally"
derived = true
progress_cap = 10000000
"""


def check_drain(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, "eu", "--no-proxy", "--set", SETTING, schema=SCHEMA)
    keys, name = [shards.build_key("wins:#", shard) for shard in range(2)], shards.first_names[0]
    prefix = shards.build_key("results:{#}", 0)
    value = '{{"winner":"{}","partner":"{}"}}'.format(*(key.removeprefix("wins:") for key in keys))
    cluster.kill_replicas(*shards.list_names(1))
    connection, result_count = cluster.open_session(name), 0
    for start in range(0, MAX_RESULT_COUNT, 2000):
        replies = connection.execute_pipeline([("FILL", f"{prefix}{start + index}", 0, value) for index in range(2000)])
        require_equal(Error("UNKNOWN") in replies, False, "an unknown outcome")
        result_count += replies.count("OK")
        if any("memory" in str(reply) for reply in replies):
            break
    else:
        status = cluster.get_status(name)
        if status["cold_key_count"] < result_count // 4 or status["memory_bytes"] > 1.1 * status["memory_limit_bytes"]:
            return Verdict(False, f"no refusal at {status['memory_bytes']} bytes, with {status['cold_key_count']} cold")

    cluster.start_replicas(*shards.list_names(1))
    cluster.require_readiness(*shards.list_names(1))
    if not wait_until(lambda: shards.execute_command("PROGRESS", keys[1]) == result_count, 60):
        return Verdict(False, f"{result_count} results have not drained: {cluster.get_status(name)['rules']}")
    if not wait_until(lambda: shards.execute_command("FILL", f"{prefix}last", 0, value) == "OK", 60):
        return Verdict(False, f"results are still refused: {cluster.get_status(name)['alarms']}")
    require_equal(wait_until(lambda: cluster.get_status(name)["cold_key_count"] > 0, 30), True, "cold results")

    cluster.run_latchdb("backup", "season.backup", at=name)
    shards = restore_shards(cluster, "season.backup", 2, "--regions", "eu", "--no-proxy", "--set", SETTING)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=name)
    cluster.run_latchdb("schema", "seal", "results", "--yes", at=name)
    wait_until(lambda: all(shards.execute_command("FINAL", key) is not None for key in keys), 90)
    totals = [shards.execute_command("FINAL", key) for key in keys]
    rerun_count = sum(cluster.get_counter(other, "rule_updates") for other in shards.list_names(0))
    return Verdict(
        totals == [result_count + 1] * 2 and rerun_count >= 2 * result_count,
        f"{result_count + 1} results give {totals}, after {rerun_count} repeated updates. {cluster.get_status(name)['rules']}",
    )


run_checks(check_drain)

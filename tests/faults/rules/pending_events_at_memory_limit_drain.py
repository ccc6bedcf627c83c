"""A shard whose memory is full of a rule's pending events drains them, and later runs the rule again over its cold keys.

Steps: on two shards with a small memory limit, kill shard 1. Report results to shard 0 until it refuses them, or has moved a backlog
beyond that limit to disk. Each gives a win in both shards. Restart shard 1. Then back up and restore the cluster, accept the loss, and
seal the results. In a second cluster, shard 0 cannot create cold files until its backlog has drained, so it must refuse results.
Promises: G6, docs/rules.md#when-a-rule-waits.
Expected: results are accepted again, and each acknowledged one has counted once in the final totals.

Tags: hang, no_control
"""

import contextlib
from collections.abc import Iterator

from fault_steps import get_data_directory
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


@contextlib.contextmanager
def block_cold_files(cluster: Cluster, names: list[str]) -> Iterator[None]:
    """Puts directories at the temporary paths of the first cold files. A failed eviction is repeated about once a second."""
    paths = [
        get_data_directory(cluster, name) / f"cold-{index:016x}.partial" for name in names for index in range(1000)
    ]
    for path in paths:
        path.mkdir()
    yield
    for path in paths:
        path.rmdir()


class Backlog:
    """Two shards, of which the second is down."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.result_count = cluster, 0
        self.shards = start_shards(cluster, 2, "eu", "--no-proxy", "--set", SETTING, schema=SCHEMA)
        self.keys, self.name = (
            [self.shards.build_key("wins:#", shard) for shard in range(2)],
            self.shards.first_names[0],
        )
        self.prefix = self.shards.build_key("results:{#}", 0)
        self.value = '{{"winner":"{}","partner":"{}"}}'.format(*(key.removeprefix("wins:") for key in self.keys))
        cluster.kill_replicas(*self.shards.list_names(1))

    def report_results(self) -> bool:
        """Returns whether a result was refused at the memory limit."""
        connection = self.cluster.open_session(self.name)
        for start in range(0, MAX_RESULT_COUNT, 2000):
            updates = [("FILL", f"{self.prefix}{start + index}", 0, self.value) for index in range(2000)]
            replies = connection.execute_pipeline(updates)
            require_equal(Error("UNKNOWN") in replies, False, "an unknown outcome")
            self.result_count += replies.count("OK")
            if any("memory" in str(reply) for reply in replies):
                return True
        return False

    def drain_events(self) -> Verdict:
        self.cluster.start_replicas(*self.shards.list_names(1))
        self.cluster.require_readiness(*self.shards.list_names(1))
        has_drained = wait_until(lambda: self.shards.execute_command("PROGRESS", self.keys[1]) == self.result_count, 60)
        rules = self.cluster.get_status(self.name)["rules"]
        return Verdict(has_drained, f"{self.result_count} results have drained: {has_drained}. {rules}")

    def report_last_result(self) -> Verdict:
        update = ("FILL", f"{self.prefix}last", 0, self.value)
        is_accepted = wait_until(lambda: self.shards.execute_command(*update) == "OK", 60)
        alarms = self.cluster.get_status(self.name)["alarms"]
        return Verdict(is_accepted, f"results are accepted again: {is_accepted}. {alarms}")


def check_drain_after_refusal(cluster: Cluster) -> Verdict:
    backlog = Backlog(cluster)
    with block_cold_files(cluster, backlog.shards.list_names(0)):
        require_equal(backlog.report_results(), True, "a refusal at the memory limit")
        verdict = backlog.drain_events()
        require_equal(cluster.get_status(backlog.name)["cold_key_count"], 0, "the count of cold results")
    return backlog.report_last_result() if verdict.holds else verdict


def check_drain(cluster: Cluster) -> Verdict:
    backlog = Backlog(cluster)
    is_refused, keys, name, result_count = backlog.report_results(), backlog.keys, backlog.name, backlog.result_count
    status = cluster.get_status(name)
    is_on_disk = status["cold_key_count"] >= result_count // 4
    if not (is_refused or (is_on_disk and status["memory_bytes"] <= 1.1 * status["memory_limit_bytes"])):
        return Verdict(False, f"no refusal at {status['memory_bytes']} bytes, with {status['cold_key_count']} cold")
    for run_step in backlog.drain_events, backlog.report_last_result:
        if not (verdict := run_step()).holds:
            return verdict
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


run_checks(check_drain, check_drain_after_refusal)

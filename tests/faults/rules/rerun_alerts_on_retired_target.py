"""A rule that runs again after a restore reports no rejection for a target that was retired.

Steps: report a result whose rule has two targets. Seal the results, and retire one target. Restore a backup, and accept the loss.
Promise: docs/monitoring.md, where `LatchdbRuleUpdatesRejected` asks for a correction by hand.
Expected: the rule runs again, and counts no rejected update.

Tags: promise, no_control
"""

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from rule_season import SEASON_SCHEMA, format_result, sum_counter


def check_rerun(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SEASON_SCHEMA)
    cluster.write_updates("eu-1", ("FILL", "results:1", 0, format_result(0, "ada")))
    cluster.run_latchdb("schema", "seal", "results", "--yes", at="eu-1")
    cluster.run_latchdb("schema", "retire", "rounds", "--yes", at="eu-1")
    cluster.run_latchdb("backup", "season.backup", at="eu-1")
    cluster.restore_backup("season.backup", *EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_equal(wait_until(lambda: sum_counter(cluster, "rule_updates"), 20), True, "the rerun of the rule")
    rejected_count = sum_counter(cluster, "rejected_rule_updates")
    return Verdict(rejected_count == 0, f"{rejected_count} rejected updates")


run_checks(check_rerun)

"""`FEEDACK TRIGGER '$rule' KEY` skips an old value that does not fit, also after a restore has given the rule a new group.

Steps: add a rule to results of which one does not fit it. Restore a backup, and accept the loss. Seal the results, and skip that
one. In another cluster, drop a rule, and import a row with `--acknowledge-events`.
Promise: docs/rules.md#when-a-rule-waits.
Expected: the wins become final, and the dropped rule does not prevent the import.

Tags: hang, no_control
"""

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from rule_season import build_win_schema


def check_skip(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='keyspaces.results.type = "slots(1)"')
    cluster.write_updates("eu-1", ("FILL", "results:1", 0, "undefined"), ("FILL", "results:2", 0, "ada"))
    cluster.run_latchdb("schema", "apply", cluster.write_file("rule.toml", build_win_schema()), "--backfill", at="eu-1")
    cluster.run_latchdb("backup", "season.backup", at="eu-1")
    cluster.restore_backup("season.backup", *EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    cluster.run_latchdb("schema", "seal", "results", "--yes", at="eu-1")
    is_rerun = wait_until(lambda: "last events" in cluster.run_latchdb("explain", "wins:ada", at="eu-1"), 20)
    require_equal(is_rerun, True, "the rerun of the rule")
    cluster.require_replies(["eu-1"], ("FEEDACK", "count", "$rule", "results:1"), "OK")
    return cluster.check_replies(["eu-1"], ("FINAL", "wins:ada"), 1)


def check_import_after_drop(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=build_win_schema())
    cluster.run_latchdb("schema", "drop-trigger", "count", "--yes", at="eu-1")
    path = cluster.write_file("results.csv", "key,index,value\nresults:1,0,ada\n")
    return Verdict(*cluster.try_latchdb("import", path, "--acknowledge-events", at="eu-1"))


run_checks(check_skip, check_import_after_drop)

"""A cluster of release 0.5.0 (`LATCHDB_0_5_0`) gets its first rule in the middle of a season.

Steps: report half a season to the old release, with open disputes. Apply the schema with rules after one replica is
upgraded, after all are, and after the activation of the newest wire version. Then finish the season.
Promises: O7, G5, G6.
Expected: `schema apply` fails without a change until the activation. Afterwards the wins of both halves are exact.

Tags: promise, no_control
"""

import os

from harness import BINARY, EU_NAMES, Cluster, Verdict, run_checks, wait_until
from rule_season import SEASON_SCHEMA, Season
from sharded_cluster import Shards
from upgrade_support import replace_executable, use_executable

OLD_SCHEMA = SEASON_SCHEMA.partition("[keyspaces.results.triggers")[0]


def check_upgrade(cluster: Cluster) -> Verdict:
    with use_executable(os.environ["LATCHDB_0_5_0"]):
        cluster.start_regions("eu", "--no-proxy", schema=OLD_SCHEMA)
    season = Season(Shards(cluster))
    season.report_matches(range(240))
    apply = ("schema", "apply", cluster.write_file("rules.toml", SEASON_SCHEMA), "--backfill")
    for upgraded_name in EU_NAMES:
        replace_executable(cluster, upgraded_name, BINARY)
        for name in EU_NAMES:
            has_succeeded, output = cluster.try_latchdb(*apply, at=name)
            schema = cluster.run_latchdb("schema", "show", at=name)
            if has_succeeded or "wins" in schema:
                return Verdict(False, f"expected {name} to refuse the rules, got {output!r} and the schema {schema!r}")
    if "activate-version" not in output:
        return Verdict(False, f"expected the refusal to name activate-version, got {output!r}")
    version = cluster.get_status("eu-1")["newest_wire_version"]
    cluster.run_latchdb("replica", "activate-version", version, at="eu-1")
    if not wait_until(lambda: cluster.try_latchdb(*apply, at="eu-2")[0], 20):
        return Verdict(False, f"expected the rules to be accepted, got {cluster.try_latchdb(*apply, at='eu-2')}")
    season.report_matches(range(240, 480))
    season.rule_disputes(range(480))
    season.seal_results()
    return season.check_final_state()


run_checks(check_upgrade)

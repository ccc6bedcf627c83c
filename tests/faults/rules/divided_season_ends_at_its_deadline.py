"""A season needs no command to end, also after its cluster was divided into shards.

Steps: on one shard, report half a season whose results have `seal_after`, and leave its disputes open. Divide the
cluster into two shards. Rule on the disputes, and report the rest. Add a `closes_at` that is 2 s ahead.
Promises: G5, G6.
Expected: the wins, which are now in other shards than their results, become final by themselves, and are exact.

Tags: wrong, no_control
"""

import datetime

from harness import Cluster, Verdict, run_checks
from rule_season import SEASON_SCHEMA, Season
from sharded_cluster import Shards, divide_cluster

APPEAL_SETTING = 'seal_after = "3s"'
SCHEMA = SEASON_SCHEMA.replace("requires_seal = true", APPEAL_SETTING)


def check_season(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    season = Season(Shards(cluster))
    season.fill_results(range(240))
    season.connect_shards(divide_cluster(cluster, 2))
    season.fill_results(range(240, 480))
    season.rule_disputes(range(480))
    deadline = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=2)
    text = SCHEMA.replace(APPEAL_SETTING, f"{APPEAL_SETTING}\ncloses_at = {deadline.isoformat()}")
    cluster.run_latchdb("schema", "apply", cluster.write_file("deadline.toml", text), at=season.names[0])
    return season.check_final_state()


run_checks(check_season)

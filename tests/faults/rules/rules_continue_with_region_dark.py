"""With spanning members, rules need no dark region.

Steps: on two shards in three regions, play a third of a season. Report the next third, and cut off eu at once. Play the rest in the
other regions. Kill one more replica of each shard, and seal the results.
Promises: G1, G6.
Expected: while eu is dark, every win counts, and the derived keyspaces become final and exact.

Tags: wrong, no_control
"""

from harness import Cluster, Verdict, run_checks
from region_outages import cut_off_regions, list_survivors, start_spanning_cluster
from rule_season import SEASON_SCHEMA, Season, combine_verdicts
from sharded_cluster import Shards


def check_season(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, "eu,us,ap", "--shards", 2, schema=SEASON_SCHEMA)
    season = Season(Shards(cluster))
    season.connect_shards(season.shards, list_survivors(cluster, "eu"))
    season.play_matches(range(160))
    season.report_matches(range(160, 320))
    cut_off_regions(cluster, "eu")
    season.rule_disputes(range(160, 320))
    season.play_matches(range(320, 480))
    progress = season.check_progress(range(480))
    cluster.kill_replicas("ap-s0-3", "us-s1-3")
    season.seal_results()
    return combine_verdicts(progress, season.check_final_state())


run_checks(check_season)

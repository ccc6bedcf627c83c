"""Rules count each result once while replicas crash, and keep the events that they cannot deliver to another shard.

Steps: on two shards, play a season, and kill a replica of each shard directly after a series of results. Later, kill all
of shard 1, and report the results of shard 0. Restart shard 1, report the rest, and seal the results.
Promises: G1, G6.
Expected: the wins of shard 0 grow during the outage, and the rule names the missing shard. The final state is exact.

Tags: wrong, no_control
"""

import collections

from harness import Cluster, Verdict, run_checks, wait_until
from resp import Command, Reply
from rule_season import PLAYERS, SEASON_SCHEMA, Season, combine_verdicts
from sharded_cluster import start_shards


def check_season(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SEASON_SCHEMA)
    season = Season(shards)
    for index, matches in enumerate([range(100), range(100, 200), range(200, 300)]):
        victims = [shards.list_names(shard)[index] for shard in range(2)]
        season.connect_shards(shards, [name for name in cluster.replicas if name not in victims])
        season.report_matches(matches)
        cluster.kill_replicas(*victims)
        season.rule_disputes(matches)
        cluster.start_replicas(*victims)
        cluster.require_readiness(*cluster.replicas)
    season.connect_shards(shards)
    after_crashes = season.check_progress(range(300))

    cluster.kill_replicas(*shards.list_names(1))
    local_matches = [match for match in range(300, 480) if shards.find_shard(f"results:m{match}") == 0]
    season.play_matches(local_matches)
    counts = collections.Counter(season.winners[match] for match in [*range(300), *local_matches])
    local_players = [name for name in PLAYERS if shards.find_shard(f"wins:{name}") == 0]
    expected: dict[Command, Reply] = {("PROGRESS", f"wins:{name}"): counts[name] for name in local_players}
    differences = season.wait_for_replies(expected, 15)
    is_named = wait_until(lambda: "shard 1: " in str(cluster.get_status(season.names[0])["rules"]), 15)
    outage = Verdict(
        not differences and is_named, f"in the outage: {differences}, {cluster.get_status(season.names[0])['rules']}"
    )

    cluster.start_replicas(*shards.list_names(1))
    cluster.require_readiness(*cluster.replicas)
    season.play_matches([match for match in range(300, 480) if match not in local_matches])
    season.seal_results()
    return combine_verdicts(after_crashes, outage, season.check_final_state())


run_checks(check_season)

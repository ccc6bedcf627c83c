"""After a shard has lost acknowledged updates, the rules of the other shard send theirs again.

Steps: on two shards in two regions, partition the regions of shard 1 only. Play the matches of shard 0, whose rules send
half of their updates to us. Destroy us in shard 1, declare that, and accept the loss. Play the other matches, and seal.
Promises: G5, G6.
Expected: wins are missing after the destruction, and the final state is exact.

Tags: double, no_control
"""

from fault_steps import declare_destroyed, partition_network
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import list_names
from rule_season import SEASON_SCHEMA, Season
from sharded_cluster import start_shards


def check_rerun(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, "eu,us", schema=SEASON_SCHEMA)
    season = Season(shards)
    victims = [name for name in list_names(cluster, "us") if name in shards.list_names(1)]
    survivors = [name for name in shards.list_names(1) if name not in victims]
    season.connect_shards(shards, [name for name in cluster.replicas if name not in victims])
    partition_network(cluster, survivors, victims)
    first_matches = [match for match in range(480) if shards.find_shard(f"results:m{match}") == 0]
    season.play_matches(first_matches)
    is_drained = wait_until(lambda: "pending events" not in str(cluster.get_status(season.names[0])["rules"]), 20)
    require_equal(is_drained, True, "the acknowledgement of every event")
    require_equal(season.check_progress(first_matches, 2).holds, False, "the presence of all wins in eu")

    cluster.kill_replicas(*victims)
    cluster.delete_data(*victims)
    declare_destroyed(cluster, victims, survivors[0])
    acceptance = ("replica", "accept-loss", "--yes")
    require_equal(wait_until(lambda: cluster.try_latchdb(*acceptance, at=survivors[0])[0], 60), True, "accept-loss")
    season.play_matches([match for match in range(480) if match not in first_matches])
    season.seal_results()
    return season.check_final_state()


run_checks(check_rerun)

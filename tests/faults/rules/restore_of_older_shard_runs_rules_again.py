"""After a restore, rules send their updates again, since a shard's backup can lack what another shard has acknowledged.

Steps: on two shards, play half a season, and take a backup. Play the rest. Kill shard 1, back up shard 0, and restore
that with the first backup as the fallback. Replay only the results that shard 1 has lost, accept the loss, and seal.
Promises: G5, G6.
Expected: shard 1 also regains the wins from the results of shard 0. The final state is exact.

Tags: wrong, no_control
"""

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from rule_season import SEASON_SCHEMA, Season
from sharded_cluster import start_shards
from shards_support import define_region, start_directory, use_all_ports, write_topology


def check_rerun(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SEASON_SCHEMA)
    season, name = Season(shards), shards.first_names[0]
    season.play_matches(range(240))
    cluster.run_latchdb("backup", "first.backup", at=name)
    season.play_matches(range(240, 480))
    require_equal(season.check_progress(range(480)).holds, True, "the wins before the loss")
    is_drained = wait_until(lambda: "pending events" not in str(cluster.get_status(name)["rules"]), 10)
    require_equal(is_drained, True, "the acknowledgement of every event")
    cluster.kill_replicas(*shards.list_names(1))
    cluster.run_latchdb("backup", "second.backup", "--allow-incomplete", at=name)
    cluster.stop_processes()

    use_all_ports(cluster)
    replicas = define_region(cluster, "eu", 2)
    options = (
        "--fallback-backup",
        "first.backup",
        "--allow-incomplete",
        "--output-directory",
        "restored",
        "--insecure",
    )
    cluster.run_latchdb(
        "restore", "second.backup", "--topology", write_topology(cluster, "new.toml", replicas), *options
    )
    shards = start_directory(cluster, "restored", replicas)
    season.connect_shards(shards, [str(replica["name"]) for replica in replicas])
    lost_matches = [match for match in range(240, 480) if shards.find_shard(f"results:m{match}") == 1]
    season.report_matches(lost_matches)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=season.names[0])
    season.rule_disputes(range(480))
    season.seal_results()
    return season.check_final_state()


run_checks(check_rerun)

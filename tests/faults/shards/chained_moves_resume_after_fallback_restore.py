"""After a restore with `--fallback-backup`, two successive moves of one keyspace can be repeated, and keep its keys.

Steps: write one win to `wins` in each of two shards, and take a backup. Move `wins` to `wins_v2`, and that to `wins_v3`. Lose
shard 1, and restore it from that backup. Try to add `wins_v3` with `schema apply`. Repeat the first move, run `accept-loss`, and
repeat the second.
Promises: G3, H11; docs/shards.md.
Expected: the addition fails, both moves succeed, and both keys of `wins_v3` have their win and accept another.

Tags: wrong, no_control
"""

from harness import Cluster, Verdict, require_equal, run_checks
from sharded_cluster import start_shards
from shards_support import define_region, start_directory, write_topology

SCHEMA = 'keyspaces.wins.type = "tally(100)"'
FIRST_MOVE = ("schema", "move", "wins", "wins_v2", "--schema", "v2.toml", "--yes")
SECOND_MOVE = ("schema", "move", "wins_v2", "wins_v3", "--schema", "v3.toml", "--yes")


def check_moves(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SCHEMA)
    cluster.write_file("v2.toml", 'keyspaces.wins_v2.type = "tally(200)"')
    cluster.write_file("v3.toml", 'keyspaces.wins_v3.type = "tally(300)"')
    players, at = [shards.build_key("{#}", shard) for shard in (0, 1)], shards.first_names[0]
    shards.write_updates(*(("TALLY", f"wins:{player}", "match-1") for player in players))
    cluster.run_latchdb("backup", "complete.backup", at=at)
    for move in (FIRST_MOVE, SECOND_MOVE):
        cluster.run_latchdb(*move, at=at)
    cluster.run_action("destroy", "shard-1")
    cluster.run_latchdb("backup", "incomplete.backup", "--allow-incomplete", "--timeout-seconds", 10, at=at)
    cluster.stop_processes()
    replicas = define_region(cluster, "eu", 2)
    options = ("--topology", write_topology(cluster, "topology.toml", replicas), "--output-directory", "restored")
    cluster.run_latchdb("restore", "incomplete.backup", "--fallback-backup", "complete.backup", *options, "--insecure")
    shards = start_directory(cluster, "restored", replicas)

    _, output = cluster.try_latchdb("schema", "apply", "v3.toml", at=at)
    require_equal('shard 1 has not moved keyspace "wins_v2"' in output, True, f"the rejection in {output}")
    cluster.run_latchdb(*FIRST_MOVE, at=at)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=at)
    cluster.run_latchdb(*SECOND_MOVE, at=at)
    shards.write_updates(*(("TALLY", f"wins_v3:{player}", "match-2") for player in players))
    answers = [shards.execute_command("ATLEAST", f"wins_v3:{player}", 2, "WAIT", 3000) for player in players]
    return Verdict(answers == [1, 1], f"ATLEAST 2 replies {answers} by shard, expected [1, 1]")


run_checks(check_moves)

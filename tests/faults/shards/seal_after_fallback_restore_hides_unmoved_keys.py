"""After a restore with `--fallback-backup`, `schema seal` of a move's destination gives no `NEVER` for a key that is still in its source.

Steps: write one win to `wins` in each of two shards, and take a backup. Move `rounds` to `rounds_v2`, and `wins` to `wins_v2`. Lose
shard 1, and restore it from that backup as in the manual. Repeat both moves, run `accept-loss`, and seal `wins_v2`. If the seal is
refused, repeat the move first. CONTROL=1 leaves out the move of `rounds`.
Promises: G3, G5, H11; docs/shards.md ("If a move had begun in any shard, the restore begins it in all").
Expected: `ATLEAST 1` is yes for both keys of `wins_v2`.

Tags: wrong
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks
from resp import Command
from sharded_cluster import start_shards
from shards_support import define_region, start_directory, write_topology

SCHEMA = 'keyspaces = { wins.type = "tally(100)", rounds.type = "slots(2)" }'
MOVED_SCHEMA = 'keyspaces = { wins_v2.type = "tally(200)", rounds_v2 = { type = "slots(2)", home_region = "eu" } }'
SOURCES = ("wins",) if IS_CONTROL else ("rounds", "wins")


def build_move(source: str) -> Command:
    return ("schema", "move", source, f"{source}_v2", "--schema", "moved.toml", "--yes")


def check_seal(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SCHEMA)
    cluster.write_file("moved.toml", MOVED_SCHEMA)
    players, at = [shards.build_key("{#}", shard) for shard in (0, 1)], shards.first_names[0]
    shards.write_updates(*(("TALLY", f"wins:{player}", "match-1") for player in players))
    cluster.run_latchdb("backup", "complete.backup", at=at)
    for source in SOURCES:
        cluster.run_latchdb(*build_move(source), at=at)

    def query_players() -> list[object]:
        return [shards.execute_command("ATLEAST", f"wins_v2:{player}", 1, "WAIT", 3000) for player in players]

    require_equal(query_players(), [1, 1], "ATLEAST 1 after the move")
    cluster.run_action("destroy", "shard-1")
    cluster.run_latchdb("backup", "incomplete.backup", "--allow-incomplete", "--timeout-seconds", 10, at=at)
    cluster.stop_processes()
    replicas = define_region(cluster, "eu", 2)
    options = ("--topology", write_topology(cluster, "topology.toml", replicas), "--output-directory", "restored")
    cluster.run_latchdb("restore", "incomplete.backup", "--fallback-backup", "complete.backup", *options, "--insecure")
    shards = start_directory(cluster, "restored", replicas)

    failed_sources = [source for source in SOURCES if not cluster.try_latchdb(*build_move(source), at=at)[0]]
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=at)
    seal = ("schema", "seal", "wins_v2", "--yes")
    if not cluster.try_latchdb(*seal, at=at)[0]:
        cluster.run_latchdb(*build_move("wins"), at=at)
        cluster.run_latchdb(*seal, at=at)
    _, output = cluster.try_latchdb(*build_move("wins"), at=at)
    answers = query_players()
    return Verdict(
        answers == [1, 1],
        f"the repeated moves of {failed_sources} fail; after the seal, ATLEAST 1 replies {answers} by shard, "
        f"expected [1, 1], and the move replies: {output.splitlines()[-1]}",
    )


run_checks(check_seal)

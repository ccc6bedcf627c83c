"""A deadline seals each shard, also after a restore that divides the keys, and a season that was sealed stays so.

Steps: seal `ended` while a replica is dead. Give `wins` a deadline, fill a round with an appeal window, and take a backup before either
is due. Restore it as two shards once both have passed. Replay a lost win and a lost appeal, run `accept-loss`, and export the keys.
Promises: Q19, Q48, Q49; docs/backup.md#restore.
Expected: `ended` is final at once. The other keys are pending until `accept-loss`, and then final with the replay.

Tags: wrong, no_control
"""

import time

from deadline_support import format_time
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error
from sharded_cluster import restore_shards

SCHEMA = """
keyspaces.ended = { type = "tally", sealable = true }
keyspaces.results = { type = "slots(1)", seal_after = "6s" }
[keyspaces.wins]
type = "tally"
sealable = true
"""
PLAYERS = [f"player-{index}" for index in range(8)]


def check_restore(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    wins = [("TALLY", f"{keyspace}:{player}", "match-1") for keyspace in ("ended", "wins") for player in PLAYERS]
    cluster.write_updates("eu-1", *wins)
    cluster.kill_replicas("eu-3")
    cluster.run_latchdb("schema", "seal", "ended", "--yes", at="eu-1")
    cluster.start_replicas("eu-3")
    cluster.require_readiness("eu-3")
    deadline = time.time() + 6
    schema_path = cluster.write_file("deadline.toml", f"{SCHEMA}closes_at = {format_time(deadline)}\n")
    cluster.run_latchdb("schema", "apply", schema_path, at="eu-1")
    cluster.write_updates("eu-1", ("FILL", "results:1", 0, "ada"), ("FILL", "results:2", 0, "ada"))
    cluster.run_latchdb("backup", "season.backup", at="eu-1")
    require_equal(time.time() < deadline, True, "the backup precedes the deadline")
    cluster.require_replies(["eu-1"], ("FINAL", "wins:player-0"), 1)

    shards = restore_shards(cluster, "season.backup", 2, "--regions", "eu")
    require_equal({shards.find_shard(f"wins:{player}") for player in PLAYERS}, {0, 1}, "the shards of the keys")

    def read_totals(keyspace: str) -> set[object]:
        return {shards.execute_command("FINAL", f"{keyspace}:{player}") for player in PLAYERS}

    time.sleep(8)
    held = read_totals("ended"), read_totals("wins"), shards.execute_command("FINAL", "results:1")
    late_reply = shards.execute_command("TALLY", "ended:player-0", "late")
    shards.write_updates(*(("TALLY", f"wins:{player}", "lost") for player in PLAYERS), ("FILL", "results:2", 0, "bob"))
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=shards.first_names[0])
    wait_until(lambda: read_totals("wins") == {2}, 5)
    rounds = [shards.execute_command("FINAL", key) for key in ("results:1", "results:2")]
    codes = [reply.code if isinstance(reply, Error) else reply for reply in (late_reply, *rounds)]
    cluster.run_latchdb("export", "--output-file", "season.jsonl", at=shards.first_names[0])
    rows = (cluster.directory / "season.jsonl").read_text().splitlines()
    final_count = sum('"wins:' in row and '"state":"final"' in row for row in rows)
    actual = held, codes, read_totals("wins"), final_count >= len(PLAYERS)
    expected = ({1}, {None}, None), ["SEALED", ["ada"], "CONFLICT"], {2}, True
    return Verdict(actual == expected, f"{actual}, expected {expected}")


run_checks(check_restore)

"""A rule follows the moves of its target and of its source, and a restored cluster runs it under the new names.

Steps: on two shards, report results, move the wins, report more, and move the results. Restore a backup, report the rest, and seal.
Promise: docs/rules.md#updates.
Expected: each result counts once, and a prize keeps its event ID.

Tags: wrong, no_control
"""

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import Shards, restore_shards, start_shards

PLAYER_COUNT = 8
SCHEMA = """
keyspaces.wins = { type = "tally", derived = true, triggers.prize = { at_least = 1, groups = ["payer"] } }
keyspaces.results.type = "slots(1)"
keyspaces.results.triggers.count = { outcome = "decided", updates = [{ key = "wins:{{{value}}}", event_id = "{event_id}" }] }
"""


def report_round(shards: Shards, keyspace: str, number: int) -> None:
    shards.write_updates(*(("FILL", f"{keyspace}:{{{number}/{index}}}", 0, index) for index in range(PLAYER_COUNT)))


def list_prize_ids(shards: Shards) -> list[str]:
    wait_until(lambda: len(shards.read_events("prize", "payer")) == PLAYER_COUNT, 30)
    return sorted(str(event[1]) for event in shards.read_events("prize", "payer"))


def check_moves(cluster: Cluster) -> Verdict:
    shards, schema = start_shards(cluster, 2, schema=SCHEMA), SCHEMA
    report_round(shards, "results", 0)
    prize_ids = list_prize_ids(shards)
    require_equal(len(prize_ids), PLAYER_COUNT, "the number of prizes")
    for number, (source, destination) in enumerate([("wins", "totals"), ("results", "matches")], 1):
        report_round(shards, "results", number)
        schema = schema.replace(source, destination)
        options = ("--schema", cluster.write_file("moved.toml", schema), "--yes")
        cluster.run_latchdb("schema", "move", source, destination, *options, at=shards.first_names[0])
    cluster.run_latchdb("backup", "moved.backup", at=shards.first_names[0])
    shards = restore_shards(cluster, "moved.backup", 2)
    report_round(shards, "matches", 3)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=shards.first_names[0])
    cluster.run_latchdb("schema", "seal", "matches", "--yes", at=shards.first_names[0])
    totals = [shards.execute_command("FINAL", f"totals:{{{index}}}", "WAIT", 20_000) for index in range(PLAYER_COUNT)]
    require_equal(list_prize_ids(shards), prize_ids, "the event IDs of the prizes")
    return Verdict(totals == [4] * PLAYER_COUNT, f"the final totals are {totals}")


run_checks(check_moves)

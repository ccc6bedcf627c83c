"""The steps after a restore keep the paid position of a race that was added to the destination of a move.

Steps: after a backup, move `wins` to `wins_v2`, and add a race to it, as docs/operations.md#move-a-keyspace says ("Add new triggers
and groups after the move"). `paid` takes position 1, and `late` none. Restore the backup, and follow docs/backup.md#restore: repeat both
commands, replay the finishers in another order, send the `FEEDACK`, and run `accept-loss`.
CONTROL=1 adds the race to the source before the move.
Promises: Q18, O15, and docs/backup.md#restore (nobody else wins a prize that has been paid).
Expected: every step succeeds, and position 1 is delivered for no other key.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks
from known_defaults_support import start_restored_cluster

SCHEMA = '[keyspaces.wins]\ntype = "tally"\n'
MOVED_SCHEMA = '[keyspaces.wins_v2]\ntype = "tally"\nmax_amount = 1\n'
TRIGGER = 'triggers.race = { at_least = 1, first = 1, groups = ["payer"] }\n'
APPLY = ("schema", "apply", "race.toml", "--backfill")
MOVE = ("schema", "move", "wins", "wins_v2", "--schema", "moved.toml", "--yes")
PLAYERS = ["paid", *(f"late-{index}" for index in range(200))]


def send_finishers(cluster: Cluster, keyspace: str, players: list[str]) -> None:
    cluster.write_updates("eu-1", *[("TALLY", f"{keyspace}:{player}", "match-1") for player in players])


def read_positions(cluster: Cluster) -> dict[str, int]:
    return {key: position for key, _, position in read_events(cluster, "eu-1", "race", "payer", 3000)}


def check_position(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_file("race.toml", (SCHEMA if IS_CONTROL else MOVED_SCHEMA) + TRIGGER)
    cluster.write_file("moved.toml", MOVED_SCHEMA + (TRIGGER if IS_CONTROL else ""))
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    for arguments in (APPLY, MOVE) if IS_CONTROL else (MOVE, APPLY):
        cluster.run_latchdb(*arguments, at="eu-1")
    send_finishers(cluster, "wins_v2", PLAYERS)
    require_equal(read_positions(cluster), {"wins_v2:paid": 1}, "positions before the restore")

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    for arguments in (APPLY, MOVE) if IS_CONTROL else (MOVE, APPLY):
        has_succeeded, output = cluster.try_latchdb(*arguments, at="eu-1")
        if not has_succeeded:
            return Verdict(False, f"{arguments[:2]} fails before accept-loss: {output}")
    send_finishers(cluster, "wins_v2", PLAYERS[::-1])
    reply = cluster.execute_command("eu-1", "FEEDACK", "race", "payer", "wins_v2:paid")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    positions = read_positions(cluster)
    return Verdict(reply == "OK" and not positions, f"FEEDACK replies {reply}; the feed delivers {positions}")


run_checks(check_position)

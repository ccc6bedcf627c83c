"""The steps after a restore keep the paid position of a race that `--no-backfill` added since the backup.

Steps: take a backup. `early` finishes, and a race with `first = 2` is added with `--no-backfill`. `paid` takes position 2, and `late`
none. Restore the backup, and follow docs/backup.md#restore: replay `early`, repeat the `schema apply` with
`--earlier-updates-replayed`, replay the later updates in another order, send the `FEEDACK` of `paid`, and run `accept-loss`.
CONTROL=1 adds the race with `--backfill`, and acknowledges both winners.
Promises: Q18, O15, and docs/backup.md#restore (nobody else wins a prize that has been paid).
Expected: every step succeeds, and position 2 is not delivered for `late`.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster

SCHEMA = '[keyspaces.wins]\ntype = "tally"\n'
TRIGGER = 'triggers.race = { at_least = 1, first = 2, groups = ["payer"] }\n'
APPLY = ("schema", "apply", "race.toml", "--timeout-seconds", 8, "--backfill" if IS_CONTROL else "--no-backfill")


def send_finishers(cluster: Cluster, *players: str) -> None:
    connection = cluster.open_session("eu-1")
    for player in players:
        require_equal(connection.execute_command("TALLY", f"wins:{player}", "match-1"), "OK", f"finisher of {player}")


def read_positions(cluster: Cluster) -> dict[str, int]:
    is_readable = wait_until(lambda: isinstance(read_events(cluster, "eu-1", "race", "payer"), list), 30)
    require_equal(is_readable, True, "a page of the feed")
    return {key: position for key, _, position in read_events(cluster, "eu-1", "race", "payer", 2000)}


def check_positions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_file("race.toml", SCHEMA + TRIGGER)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    send_finishers(cluster, "early")
    cluster.run_latchdb(*APPLY, at="eu-1")
    send_finishers(cluster, "paid", "late")
    require_equal(wait_until(lambda: read_positions(cluster).get("wins:paid") == 2, 10), True, "position 2 of paid")
    paid_positions = read_positions(cluster)

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    retry_update(cluster, "eu-1", "TALLY", "wins:early", "match-1")
    has_applied, output = cluster.try_latchdb(
        *APPLY, *([] if IS_CONTROL else ["--earlier-updates-replayed"]), at="eu-1"
    )
    send_finishers(cluster, "late", "paid")
    connection = cluster.open_session("eu-1")
    replies = [
        str(connection.execute_command("FEEDACK", "race", "payer", key))
        for key in sorted(paid_positions, key=paid_positions.get)
    ]
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    positions = read_positions(cluster)
    summary = (
        f"schema apply succeeded: {has_applied} ({output[-110:]}); FEEDACK of {paid_positions} replies {replies}; "
        f"the restored feed delivers {positions}"
    )
    return Verdict(has_applied and set(replies) == {"OK"} and not positions, summary)


run_checks(check_positions)

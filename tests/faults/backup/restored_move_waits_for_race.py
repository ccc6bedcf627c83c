"""After the restore of a backup from the middle of a move, a keyspace with a race accepts the replay before `accept-loss`.

Steps: players finish a race while `schema move` begins. The regions are cut apart once eu refuses updates to the source,
so the last positions are undecided. Back up in eu with `--allow-incomplete`, restore, repeat `schema move`, and replay a
win into the destination, as docs/backup.md#restore says. With CONTROL=1 the trigger has no `first`.
Promises: O16, O12. Expected: the move finishes, and the replay is acknowledged before `accept-loss`.

Tags: wrong
"""

import os
import subprocess
import time

from harness import BINARY, EU_NAMES, Cluster, Verdict, require_equal, run_checks
from resp import Error

FIRST = "" if os.environ.get("CONTROL") == "1" else "first = 100000, "
SCHEMA = '[keyspaces.NAME]\ntype = "tally"\ntriggers.prize = { at_least = 1, ' + FIRST + 'groups = ["payer"] }\n'


def finish_race_until_move(cluster: Cluster, move_arguments: list[str]) -> None:
    """Returns as soon as eu-1 refuses updates to the source."""
    command = [BINARY, *move_arguments, "--address", cluster.get_address("eu-1")]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    connection, deadline = cluster.open_session("eu-1"), time.monotonic() + 30
    try:
        while connection.execute_command("TALLY", f"wins:{time.monotonic()}", "match") != Error("REFUSED"):
            require_equal(time.monotonic() < deadline, True, "the start of the move within 30 s")
            time.sleep(0.02)
    finally:
        process.kill()
        process.wait()


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 1000, schema=SCHEMA.replace("NAME", "wins"))
    cluster.require_replies(list(cluster.replicas), ("TALLY", "wins:ada", "match-1"), "OK")
    schema = cluster.write_file("move.toml", SCHEMA.replace("NAME", "wins_v2"))
    move_arguments = ["schema", "move", "wins", "wins_v2", "--schema", str(schema), "--yes"]
    finish_race_until_move(cluster, move_arguments)
    cluster.run_action("partition", "eu", "us")
    cluster.run_latchdb("backup", "backup", "--allow-incomplete", "--timeout-seconds", 10, at="eu-1")

    cluster.restore_backup("backup", *EU_NAMES, allow_incomplete=True)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    require_equal(cluster.execute_command("eu-1", "TALLY", "wins:bob", "match-1") != "OK", True, "a restored move")
    _, output = cluster.try_latchdb(*move_arguments, "--timeout-seconds", 20, at="eu-1")
    replies = [cluster.execute_command("eu-1", "TALLY", f"{name}:bob", "match-1") for name in ("wins", "wins_v2")]
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    cluster.require_replies(["eu-1"], ("TALLY", "wins_v2:bob", "match-1"), "OK")
    return Verdict(
        replies[1] == "OK",
        f"before accept-loss, source and destination reply {replies}, expected OK from the latter; move: {output[-150:]}",
    )


run_checks(check_replay)

"""The positions of a race follow the order of a pipeline, also if its commands are forwarded.

Steps, at eu-1, without any fault:
1. `kills` is a counter with `first = 1`. One pipeline has the finishing `INCRBY` of ada, whose writer eu-2 issued, and
   then that of bob, whose writer eu-1 issued.
2. `wins` is a tally with `first = 40` and home region us. One pipeline has 40 finishing `TALLY`s, each with the `AFTER`
   token of its own player, as a shared ioredis or node-redis connection sends them.
Control: the same commands, one at a time.
Promise: Q21 (a pipeline acts as single commands in order), Q18 (`first = k` fires for exactly the first k keys).
Expected: the positions follow the order of the commands.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Command, Connection, Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
PLAYER_COUNT = 40
SCHEMA = f"""
[keyspaces.kills]
type = "counter"
triggers.first_blood = {{ at_least = 1, first = 1, groups = ["payer"] }}

[keyspaces.wins]
type = "tally"
home_region = "us"
triggers.race = {{ at_least = 1, first = {PLAYER_COUNT}, groups = ["payer"] }}

[keyspaces.logins]
type = "tally"
"""


def send_updates(connection: Connection, commands: list[Command]) -> None:
    if IS_CONTROL:
        replies = [connection.execute_command(*command) for command in commands]
    else:
        replies = connection.execute_pipeline(commands)
    require_equal([reply for reply in replies if isinstance(reply, Error)], [], "errors of the updates")


def read_winners(connection: Connection, trigger: str, winner_count: int) -> list[str]:
    events = []

    def refresh_events() -> bool:
        reply = connection.execute_command("FEED", trigger, "payer")
        events[:] = [] if isinstance(reply, Error) else reply[1]
        return len(events) == winner_count

    require_equal(wait_until(refresh_events, 30), True, f"{winner_count} events of {trigger}")
    return [key for key, _, _ in sorted(events, key=lambda event: event[2])]


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 40, schema=SCHEMA)
    connection = cluster.open_session("eu-1")
    writers = {"ada": cluster.execute_command("eu-2", "WRITER"), "bob": cluster.execute_command("eu-1", "WRITER")}
    send_updates(connection, [("INCRBY", f"kills:{name}", 1, "DOT", writer, 1) for name, writer in writers.items()])
    [counter_winner] = read_winners(connection, "first_blood", 1)

    keys = [f"wins:{index:02}" for index in range(PLAYER_COUNT)]
    tokens = [connection.execute_command("TALLY", "logins:all", key, "AFTER", "new")[1] for key in keys]
    send_updates(
        connection, [("TALLY", key, "match-1", "AFTER", token) for key, token in zip(keys, tokens, strict=False)]
    )
    winners = read_winners(connection, "race", PLAYER_COUNT)
    wrong_count = sum(winner != key for winner, key in zip(winners, keys, strict=False))
    return Verdict(
        counter_winner == "kills:ada" and wrong_count == 0,
        f"first_blood goes to {counter_winner}, expected kills:ada; {wrong_count} of {PLAYER_COUNT} positions of race "
        f"differ from the command order, starting with {winners[:4]}",
    )


run_checks(check_race_order)

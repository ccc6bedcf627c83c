"""A late update of one key does not make a replica refuse the valid updates of other keys in the same pipeline.

Steps: cut the regions apart, and seal a leaderboard at eu-1. Send one pipeline: a late score for it; an official's `SEAL`
and a result of an open round; a win that fires a prize, and its `FEEDACK`.
CONTROL=1 sends the same commands one at a time.
Promise: Q21 ("A pipeline behaves as if its commands ran one at a time"), G14.
Expected: the late score gets `UNKNOWN`, and every other command `OK`.

Tags: promise
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
[keyspaces]
board = { type = "map(max)", sealable = true }
rounds = { type = "slots(64)", requires_seal = true }
wins = { type = "tally(1)", triggers.prize = { at_least = 1, groups = ["payer"] } }
"""
COMMANDS = [
    ("MAX", "board:1", 900, "AT", "ada"),
    ("SEAL", "rounds:1"),
    ("FILL", "rounds:1", 0, "ada"),
    ("TALLY", "wins:ada", "match-1"),
    ("FEEDACK", "prize", "payer", "wins:ada"),
]


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.require_replies(["eu-1"], ("FILL", "rounds:0", 0, "ada"), "OK")
    cluster.run_action("partition", "eu", "us")
    cluster.require_replies(["eu-1"], ("SEAL", "board:1"), "OK")
    connection = cluster.open_session("eu-1")
    if IS_CONTROL:
        late_reply, *replies = [connection.execute_command(*command) for command in COMMANDS]
    else:
        late_reply, *replies = connection.execute_pipeline(COMMANDS)
    require_equal(late_reply, Error("UNKNOWN"), "the reply to the late score")
    return Verdict(set(replies) == {"OK"}, f"SEAL, FILL, TALLY and FEEDACK reply {replies}, expected 'OK' for each")


run_checks(check_replies)

"""The timeouts of pipelined updates to a closed key do not add up.

Steps: cut region eu off from us. Seal a leaderboard at eu-1, where it is then closed and not final. On one connection, as
ioredis and node-redis share it, send the late scores of 5 players, each followed by a query of that score. Then send a
`TALLY` of an unrelated key. A second check pipelines pairs of `RULE` and `OUTCOME`.
CONTROL=1 leaves the partition out.
Promise: Q1 ("Commands may be pipelined [..] Without WAIT, every command replies within 5 s"), G14.
Expected: every reply within 5 s. The late scores may get `UNKNOWN`.

Tags: promise, timed
"""

import os
import time

from harness import Cluster, Verdict, run_checks
from resp import Error

PLAYER_COUNT = 5
IS_CONTROL = os.environ.get("CONTROL") == "1"


def check_reply_time(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    cluster.require_replies(["eu-1"], ("MAX", "board:1", 900, "AT", "ada"), "OK")
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
    cluster.require_replies(["eu-1"], ("SEAL", "board:1"), "OK")
    commands = []
    for index in range(PLAYER_COUNT):
        commands += [("MAX", "board:1", 500, "AT", index), ("ATLEAST", "board:1", 500, "AT", index)]
    connection, start_time = cluster.open_session("eu-1"), time.monotonic()
    replies = connection.execute_pipeline([*commands, ("TALLY", "wins:ada", "match-2")])
    seconds = time.monotonic() - start_time
    return Verdict(seconds <= 5, f"expected the reply to TALLY within 5 s, got {replies[-1]!r} after {seconds:.1f} s")


def check_rulings(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema='keyspaces.rounds.type = "slots(1)"')
    cluster.run_action("partition", "eu", "us")
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"))
    cluster.write_updates("us-1", ("FILL", "rounds:1", 0, "bob"))
    cluster.run_action("heal")
    cluster.require_replies(["eu-1"], ("CONFLICTS", "rounds:1"), [[0, ["ada", "bob"]]])
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
    connection, start_time = cluster.open_session("eu-1"), time.monotonic()
    replies = connection.execute_pipeline([("RULE", "rounds:1", 0, "ada"), ("OUTCOME", "rounds:1")] * PLAYER_COUNT)
    seconds = time.monotonic() - start_time
    expected = (["OK", ["ada"]] if IS_CONTROL else [Error("UNKNOWN"), None]) * PLAYER_COUNT
    summary = f"expected {expected[:2]!r} for each ruling within 5 s, got {replies!r} after {seconds:.1f} s"
    return Verdict(seconds <= 5 and replies == expected, summary)


run_checks(check_reply_time, check_rulings)

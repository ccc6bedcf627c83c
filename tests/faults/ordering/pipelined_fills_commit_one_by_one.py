"""Pipelined `FILL`s of one round share their commits, also with different `AFTER` tokens.

Steps, without any fault: `rounds` has home region us, 150 ms from eu. One connection to eu-1 sends the 64 results of a
round, each with the `AFTER` token of its own match, as a shared ioredis or node-redis connection does. A `TALLY` of
another, local keyspace follows.
Control: all commands have the same token.
Promise: Q1 (without `WAIT`, every command replies within 5 s); docs/commands.md#pipelines ("they share commits").
Expected: every reply arrives within 5 s.

Tags: promise
"""

import os
import time

from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
SLOT_COUNT = 64
SCHEMA = f"""
[keyspaces]
rounds = {{ type = "slots({SLOT_COUNT})", home_region = "us" }}
wins = {{ type = "tally" }}
"""


def check_reply_time(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 150, schema=SCHEMA)
    connection = cluster.open_session("eu-1")
    tokens = [connection.execute_command("TALLY", "wins:ada", index, "AFTER", "new")[1] for index in range(SLOT_COUNT)]
    if IS_CONTROL:
        tokens = [tokens[-1]] * SLOT_COUNT
    commands = [("FILL", "rounds:1", index, "ada", "AFTER", token) for index, token in enumerate(tokens)]
    start_time = time.monotonic()
    replies = connection.execute_pipeline([*commands, ("TALLY", "wins:bob", "match-1", "AFTER", tokens[0])])
    elapsed_seconds = time.monotonic() - start_time
    require_equal([reply for reply in replies if isinstance(reply, Error)], [], "errors of the updates")
    return Verdict(elapsed_seconds <= 5, f"the last reply took {elapsed_seconds:.2f} s, expected at most 5 s")


run_checks(check_reply_time)

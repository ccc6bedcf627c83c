"""An update that is pipelined behind one that waits for stalled seals gets its own outcome in a healthy keyspace.

Steps: cut region eu off from us, and seal a leaderboard at eu-1. Pipeline a late score for it, which waits until its
timeout. Behind it, pipeline a query and then a `RULE` of a disputed round, and a query, a `SEAL` and a late `MAX` of another
key. Both have the home region eu, whose seals do not wait.
CONTROL=1 leaves the partition out.
Promise: Q21. Expected: the `RULE` and the `SEAL` get `OK`, and the late `MAX` gets `SEALED`.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from resp import Error

SCHEMA = """
[keyspaces]
board = { type = "map(max)", sealable = true }
best = { type = "max", sealable = true, home_region = "eu" }
rounds = { type = "slots(2)", home_region = "eu" }
"""


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.require_replies(["eu-1"], ("MAX", "board:1", 900, "AT", "ada"), "OK")
    cluster.write_updates("eu-1", *(("FILL", "rounds:1", *slot) for slot in [(0, "ada"), (0, "bob"), (1, "eve")]))
    cluster.require_replies(["eu-1"], ("CONFLICTS", "rounds:1"), [[0, ["ada", "bob"]]])
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
    cluster.require_replies(["eu-1"], ("SEAL", "board:1"), "OK")
    commands = [("MAX", "board:1", 500, "AT", "bob"), ("OUTCOME", "rounds:1"), ("RULE", "rounds:1", 0, "ada")]
    commands += [("ATLEAST", "best:1", 1), ("SEAL", "best:1"), ("MAX", "best:1", 1)]
    _, _, ruling, _, seal, late_update = cluster.open_session("eu-1").execute_pipeline(commands)
    replies, expected = [ruling, seal, late_update], ["OK", "OK", Error("SEALED")]
    return Verdict(replies == expected, f"RULE, SEAL and the late MAX get {replies}, expected {expected}")


run_checks(check_replies)

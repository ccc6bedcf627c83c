"""A pipelined `RULE` that is held behind an update to a race replies within 5 s.

Steps: eu is cut off from us. One connection to us-1 sends a `TALLY` to a race whose home region is eu, and 20 ms later
a second one and a `RULE` of an unrelated round. With CONTROL=1, the trigger has no `first`.
Promises: Q1, Q16. Expected: the `RULE` gets `UNKNOWN` within 5 s.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from resp import Error

SCHEMA = f"""
[keyspaces.rounds]
type = "slots(2)"
[keyspaces.wins]
type = "tally"
sealable = true
home_region = "eu"
triggers.prize = {{ at_least = 100, {"" if IS_CONTROL else "first = 10,"} groups = ["payer"] }}
"""


def check_reply_time(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_updates("us-1", *(("FILL", "rounds:1", *slot) for slot in ((0, "a"), (0, "b"), (1, "a"))))
    cluster.require_replies(["us-1"], ("FINAL", "rounds:1"), Error("CONFLICT"))
    connection = cluster.open_session("us-1")
    cluster.run_action("partition", "eu", "us")
    connection.send_commands([("TALLY", "wins:ada", "match-1")])
    time.sleep(0.02)
    connection.send_commands([("TALLY", "wins:bob", "match-2"), ("RULE", "rounds:1", 0, "a")])
    start_time = time.monotonic()
    replies = [connection.read_reply() for _ in range(3)]
    elapsed_seconds = time.monotonic() - start_time
    return Verdict(elapsed_seconds < 5, f"{replies} after {elapsed_seconds:.2f} s, expected at most 5 s")


run_checks(check_reply_time)

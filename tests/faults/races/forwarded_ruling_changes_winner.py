"""A finisher in a cut-off region keeps its position although its connection has a `RULE` that waits at another replica.

Steps: a round is final in conflict, and eu is cut off from us. A connection to a learner sends a `RULE` and a race's event together,
and 50 ms later the event that finishes laps:ada. Two seconds later, another connection to that learner finishes laps:bob.
With CONTROL=1, the `RULE` is omitted.
Promises: Q18, Q29, G14, as in `forwarded_late_update_changes_winner`.
Expected: laps:ada has the only position.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks
from overload_support import start_regions_with_learner
from resp import Error

SCHEMA = """
[keyspaces]
laps = { type = "tally", triggers.race = { at_least = 5, first = 1, groups = ["payer"] } }
rounds = { type = "slots(2)" }
"""


def check_winner(cluster: Cluster) -> Verdict:
    learner = start_regions_with_learner(cluster, "eu,us", schema=SCHEMA)
    for index, value in [(0, "ada"), (0, "bob"), (1, "cy")]:
        retry_update(cluster, learner, "FILL", "rounds:1", index, value)
    cluster.require_replies([learner], ("FINAL", "rounds:1"), Error("CONFLICT"))
    cluster.run_action("partition", "eu", "us")
    time.sleep(3)
    connection = cluster.open_session(learner)
    connection.send_commands(
        [("TALLY", "laps:eve", "lap-1"), *([] if IS_CONTROL else [("RULE", "rounds:1", 0, "ada")])]
    )
    time.sleep(0.05)
    connection.send_commands([("TALLY", "laps:ada", "finish", 5)])
    time.sleep(2)
    cluster.write_updates(learner, ("TALLY", "laps:bob", "finish", 5))
    cluster.run_action("heal")
    replies = [connection.read_reply() for _ in range(2 if IS_CONTROL else 3)]
    require_equal(replies[-1], "OK", "the reply to the finisher of ada")
    events = read_events(cluster, learner, "race", "payer", wait_ms=30_000)
    require_equal(len(events), 1, "event count")
    return Verdict(events[0][0] == "laps:ada", f"after {replies}, {events[0][0]} wins, expected laps:ada")


run_checks(check_winner)

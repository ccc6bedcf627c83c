"""A finisher in a cut-off region keeps its position although its connection has a late update that only the origin finds late.

Steps: eu is cut off from us. A connection to a learner sends a `SEAL` and a late event of that key together, and 50 ms later the
event that finishes laps:ada. Two seconds later, another connection to that learner finishes laps:bob.
With CONTROL=1, the late event is omitted.
Promises: Q18, Q29, G14, as in `forwarded_late_update_changes_winner`.
Expected: laps:ada has the only position, and the late event is not acknowledged.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks
from overload_support import start_regions_with_learner

SCHEMA = """
[keyspaces.laps]
type = "tally"
sealable = true
triggers.race = { at_least = 5, first = 1, groups = ["payer"] }
"""


def check_winner(cluster: Cluster) -> Verdict:
    learner = start_regions_with_learner(cluster, "eu,us", schema=SCHEMA)
    retry_update(cluster, learner, "TALLY", "laps:eve", "lap-1")
    cluster.run_action("partition", "eu", "us")
    time.sleep(3)
    connection = cluster.open_session(learner)
    commands = [("SEAL", "laps:eve"), *([] if IS_CONTROL else [("TALLY", "laps:eve", "lap-2")])]
    connection.send_commands(commands)
    time.sleep(0.05)
    connection.send_commands([("TALLY", "laps:ada", "finish", 5)])
    time.sleep(2)
    cluster.write_updates(learner, ("TALLY", "laps:bob", "finish", 5))
    replies = [connection.read_reply() for _ in range(len(commands) + 1)]
    require_equal([replies[0], replies[-1]], ["OK", "OK"], "the replies to the SEAL and to the finisher of ada")
    cluster.run_action("heal")
    events = read_events(cluster, learner, "race", "payer", wait_ms=30_000)
    require_equal(len(events), 1, "event count")
    is_correct = events[0][0] == "laps:ada" and "OK" not in replies[1:-1]
    return Verdict(is_correct, f"after {replies}, {events[0][0]} wins, expected laps:ada")


run_checks(check_winner)

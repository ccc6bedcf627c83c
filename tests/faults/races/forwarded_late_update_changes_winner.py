"""A finisher in a cut-off region keeps its position although a forwarded update of its connection waits for seals.

Steps: eu is cut off from us. One connection sends a late increment to a closed key of `kills`, and 50 ms later the increment that
finishes kills:ada. Two seconds later, another connection to the same replica finishes kills:bob.
1. The replica is an origin, and the writer of the late increment belongs to another origin.
2. The replica is a learner.
With CONTROL=1, the late increment is omitted.
Promises: Q18, Q29, G14, as in `race_hold_changes_winner`. Expected: kills:ada has the only position.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, create_writer, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks
from overload_support import start_regions_with_learner

SCHEMA = """
[keyspaces.kills]
type = "counter"
sealable = true
triggers.race = { at_least = 5, first = 1, groups = ["payer"] }
"""


def check_winner(cluster: Cluster, name: str, late_issuer: str) -> Verdict:
    writer, late_writer = create_writer(cluster, name), create_writer(cluster, late_issuer)
    retry_update(cluster, name, "INCRBY", "kills:eve", 1, "DOT", late_writer, 1)
    cluster.run_action("partition", "eu", "us")
    time.sleep(3)
    retry_update(cluster, name, "SEAL", "kills:eve")
    connection = cluster.open_session(name)
    if not IS_CONTROL:
        connection.send_commands([("INCRBY", "kills:eve", 1, "DOT", late_writer, 2)])
    time.sleep(0.05)
    connection.send_commands([("INCRBY", "kills:ada", 5, "DOT", writer, 1)])
    time.sleep(2)
    cluster.write_updates(name, ("INCRBY", "kills:bob", 5, "DOT", writer, 2))
    replies = [connection.read_reply() for _ in range(1 if IS_CONTROL else 2)]
    require_equal(replies[-1], "OK", "the reply to the finisher of ada")
    cluster.run_action("heal")
    events = read_events(cluster, name, "race", "payer", wait_ms=30_000)
    require_equal(len(events), 1, "event count")
    return Verdict(events[0][0] == "kills:ada", f"at {name}, {events[0][0]} wins, expected kills:ada")


def check_origin(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    return check_winner(cluster, "eu-1", "eu-2")


def check_learner(cluster: Cluster) -> Verdict:
    learner = start_regions_with_learner(cluster, "eu,us", schema=SCHEMA)
    return check_winner(cluster, learner, learner)


run_checks(check_origin, check_learner)

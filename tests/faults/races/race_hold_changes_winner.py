"""A finisher in a cut-off region keeps its position although an earlier update of its connection waits for seals.

Steps: eu is cut off from us. One connection to eu-1 sends a late `TALLY` to a closed key of `wins`, which waits for seals,
and 50 ms later the `TALLY` that finishes wins:ada. Two seconds later, another connection to eu-1 finishes wins:bob.
With CONTROL=1, the late `TALLY` is omitted.
Promises: Q18, Q29, G14. Expected: wins:ada has the only position.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, run_checks

SCHEMA = """
[keyspaces.wins]
type = "tally"
sealable = true
triggers.race = { at_least = 100, first = 1, groups = ["payer"] }
"""


def check_winner(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_updates("eu-1", ("TALLY", "wins:banned", "match-0"))
    cluster.run_action("partition", "eu", "us")
    cluster.write_updates("eu-1", ("SEAL", "wins:banned"))
    connection = cluster.open_session("eu-1")
    connection.send_commands([("PING",) if IS_CONTROL else ("TALLY", "wins:banned", "match-1")])
    time.sleep(0.05)
    connection.send_commands([("TALLY", "wins:ada", "match-2", 100)])
    time.sleep(2)
    cluster.write_updates("eu-1", ("TALLY", "wins:bob", "match-3", 100))
    replies = [connection.read_reply() for _ in range(2)]
    cluster.run_action("heal")
    winners = [event[0] for event in read_events(cluster, "eu-1", "race", "payer", 20_000)]
    return Verdict(winners == ["wins:ada"], f"replies {replies}; the winners are {winners}, expected wins:ada")


run_checks(check_winner)

"""A finisher of a healthy race is not delayed by a race of an unreachable third region.

Steps: cut eu from ap. One connection to eu-1 updates a race of ap, and then finishes one of us. Another finishes that 1 s later.
Control: the first update is left out.
Promise: Q18.
Expected: the earlier finisher wins.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, read_events
from harness import Verdict, run_checks

SCHEMA = "".join(
    f'[keyspaces.{name}]\ntype = "tally"\nhome_region = "{home}"\n'
    f'triggers.{trigger} = {{ at_least = 100, first = 1, groups = ["payer"] }}\n'
    for name, home, trigger in [("wins", "us", "race"), ("other", "ap", "other_race")]
)


def check_winner(cluster):
    cluster.start_regions("eu,us,ap", schema=SCHEMA)
    for key in ("wins:setup", "other:setup"):
        cluster.require_replies(["eu-1"], ("TALLY", key, "match"), "OK")
    connection = cluster.open_session("eu-1")
    cluster.run_action("partition", "eu", "ap")
    connection.send_commands([("PING",) if IS_CONTROL else ("TALLY", "other:a", "match")])
    time.sleep(0.05)
    connection.send_commands([("TALLY", "wins:ada", "match", 100)])
    time.sleep(1)
    cluster.write_updates("eu-1", ("TALLY", "wins:bob", "match", 100))
    replies = [connection.read_reply() for _ in range(2)]
    cluster.run_action("heal")
    winners = [event[0] for event in read_events(cluster, "us-1", "race", "payer", 5000)]
    return Verdict(winners == ["wins:ada"], f"replies {replies}; the winners are {winners}, expected wins:ada")


run_checks(check_winner)

"""An undecided ruling of one key does not make a replica refuse the `FEEDACK` after a decided ruling of another key.

Steps: a global round and a round whose home region is eu are final in conflict. Cut the regions apart. One pipeline to
eu-1 rules on both, and then acknowledges the `decided` event of the second.
CONTROL=1 sends the same commands one at a time.
Promise: Q21, G14 (seals of keyspaces with a reachable home continue).
Expected: the global ruling gets `UNKNOWN`, and the other commands `OK`.

Tags: promise
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
[keyspaces]
rounds = { type = "slots(2)" }
home = { type = "slots(2)", home_region = "eu", triggers.decided = { outcome = "decided", groups = ["brackets"] } }
"""
COMMANDS = [("RULE", "rounds:1", 0, "ada"), ("RULE", "home:1", 0, "ada"), ("FEEDACK", "decided", "brackets", "home:1")]


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    for key in ("rounds:1", "home:1"):
        for index, value in ((0, "ada"), (0, "bob"), (1, "cyd")):
            cluster.require_replies(["eu-1"], ("FILL", key, index, value), "OK")
        cluster.require_replies(["eu-1"], ("FINAL", key), Error("CONFLICT"))
    cluster.run_action("partition", "eu", "us")
    connection = cluster.open_session("eu-1")
    if IS_CONTROL:
        replies = [connection.execute_command(*command) for command in COMMANDS]
    else:
        replies = connection.execute_pipeline(COMMANDS)
    require_equal(replies[:2], [Error("UNKNOWN"), "OK"], "the replies to the rulings")
    return Verdict(replies[2] == "OK", f"FEEDACK replies {replies[2]}, expected OK")


run_checks(check_replies)

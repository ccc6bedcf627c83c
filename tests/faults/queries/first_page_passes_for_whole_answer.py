"""No query without a cursor gets a part of its answer, through RESP or HTTP.

Steps: read a leaderboard and a round of three entries each with a count of 2. CONTROL=1 has a count of 3.
Promise: Q12.
Expected: all three entries, or `ERR`.

Tags: wrong
"""

import json

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from resp import Error

SCHEMA = """
[keyspaces]
board = { type = "map(max)", sealable = true, progress_cap = 9, progress_top = 1 }
rounds = { type = "slots(3)" }
"""
COUNT = 3 if IS_CONTROL else 2
QUERIES = [
    (("FINAL", "board:1"), {"command": "final"}),
    (("FINAL", "rounds:1"), {"command": "final"}),
    (("OUTCOME", "rounds:1"), {"command": "outcome"}),
    (("PROGRESS", "board:1", "REACHED", 1), {"command": "reached", "score": "1"}),
]


def check_answers(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    for index, name in enumerate(("ada", "bob", "cy")):
        cluster.write_updates("eu-1", ("MAX", "board:1", 1, "AT", name), ("FILL", "rounds:1", index, name))
    cluster.write_updates("eu-1", ("SEAL", "board:1"))
    cluster.require_replies(["eu-1"], ("RANK", "board:1", "ada"), [1, 1])
    partial_replies = []
    for command, item in QUERIES:
        reply = cluster.execute_command("eu-1", *command, "COUNT", COUNT)
        if reply != Error("ERR") and len(reply) != 3:
            partial_replies.append(reply)
        body = {"after": "new", "queries": [{**item, "key": command[1], "count": COUNT}]}
        [result] = json.loads(cluster.send_http_request("eu-1", "/v1/queries", body))["results"]
        if result["status"] != "error" and len(result.get("value") or result["members"]) != 3:
            partial_replies.append(result)
    return Verdict(not partial_replies, f"{len(partial_replies)} replies are partial: {partial_replies[:2]}")


run_checks(check_answers)

"""While one replica of a region is down, the graceful restart of another does not make the region refuse round results.

Steps: kill eu-3, and wait until seals have resumed. Restart eu-2 gracefully. Send a `FILL` of an open round, and a
score of an open sealable leaderboard, to eu-1 and eu-2 for 15 s. A `TALLY` shows that both can still commit.
CONTROL=1 leaves the restart out.
Promise: B1.
Expected: some replica of the region acknowledges each update.

Tags: hang
"""

import os

from harness import Cluster, Verdict, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
[keyspaces]
wins = { type = "tally(100)" }
rounds = { type = "slots(64)" }
board = { type = "map(max)", sealable = true }
"""
NAMES = ("eu-1", "eu-2")
UPDATES = (("FILL", "rounds:1", 0, "ada"), ("MAX", "board:1", 900, "AT", "ada"))
TIMEOUT_SECONDS = 15


def check_sealable_updates(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.kill_replicas("eu-3")
    cluster.require_replies(NAMES, ("SEAL", "board:0"), "OK")
    cluster.require_replies(NAMES, ("FINAL", "board:0"), [])
    if not IS_CONTROL:
        cluster.run_action("restart", "eu-2")
    cluster.require_replies(NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    replies = {}

    def are_updates_acknowledged() -> bool:
        replies.update({update[0]: [cluster.execute_command(name, *update) for name in NAMES] for update in UPDATES})
        return all("OK" in pair for pair in replies.values())

    holds = wait_until(are_updates_acknowledged, TIMEOUT_SECONDS)
    return Verdict(holds, f"eu-1 and eu-2 reply {replies}, expected 'OK' within {TIMEOUT_SECONDS} s")


run_checks(check_sealable_updates)

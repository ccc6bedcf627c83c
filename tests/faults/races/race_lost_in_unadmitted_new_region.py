"""A new region that starts while it is cut off acknowledges no finisher that would lose its race position.

Steps: a race has `first = 1`. Add the region ap, and start it while it cannot reach eu. It acknowledges the win of
`early`. 3 s later, eu acknowledges the win of `late`. The partition heals. With CONTROL=1, the partition begins once ap is
ready.
Promises: Q29 (a race finisher in a cut-off region keeps its position), Q18.
Expected: ap refuses the win of `early`, or `early` has position 1.

Tags: wrong
"""

import time

from harness import Cluster, Verdict, require_equal, run_checks
from membership_changes import IS_CONTROL, add_replicas

NAMES = ("ap-1", "ap-2", "ap-3")
SCHEMA = '[keyspaces.wins]\ntype = "tally"\ntriggers.race = { at_least = 1, first = 1, groups = ["payer"] }'


def check_position(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    add_replicas(cluster, "eu-1", "ap", dict(zip(NAMES, ("ap-a", "ap-b", "ap-c"), strict=False)))
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "ap")
    cluster.start_replicas(*NAMES)
    if IS_CONTROL:
        cluster.require_readiness(*NAMES)
        cluster.run_action("partition", "eu", "ap")
    time.sleep(3)
    replies = cluster.wait_for_replies(["ap-2"], ("TALLY", "wins:early", "match-1"), "OK", timeout_seconds=10)
    if replies != ["OK"]:
        return Verdict(True, f"the new region does not acknowledge the win: {replies}")
    time.sleep(3)
    cluster.write_updates("eu-1", ("TALLY", "wins:late", "match-2"))
    time.sleep(1)
    cluster.run_action("heal")
    _, events = cluster.execute_command("eu-1", "FEED", "race", "payer", "WAIT", 30_000)
    require_equal(len(events), 1, "event count")
    return Verdict(events[0][0] == "wins:early", f"expected wins:early at position 1, got {events[0][0]}")


run_checks(check_position)

"""A keyspace that refuses updates after a `schema seal` has timed out never accepts them again.

Steps: cut eu off from us. Seal `wins` in eu, and `best` in us, so that both commands time out. Heal, and send a late win.
CONTROL=1 seals nothing in us.
Promise: Q19 ("it completes after a timeout once all members return").
Expected: `wins` becomes final without the late win.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from resp import Error


def check_seal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "in-season"))
    cluster.run_action("partition", "eu", "us")
    for keyspace, name in [("wins", "eu-1")] + [("best", "us-1")] * (not IS_CONTROL):
        is_sealed, _ = cluster.try_latchdb("schema", "seal", keyspace, "--yes", "--timeout-seconds", 2, at=name)
        require_equal(is_sealed, False, "success of schema seal")
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:bob", "late"), Error("REFUSED"))
    cluster.run_action("heal")
    time.sleep(10)
    reply = cluster.execute_command("eu-1", "TALLY", "wins:ada", "late")
    if reply == "OK":
        return Verdict(False, "a late win gets OK 10 s after the heal, expected SEALED")
    return cluster.check_replies(EU_NAMES, ("FINAL", "wins:ada"), 1)


run_checks(check_seal)

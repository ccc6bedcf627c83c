"""After `remove-region` has succeeded, the stop of one replica stalls no seal.

Steps: with regions eu and us, run `remove-region us`. When it has succeeded, run `check-restart` at eu-3, and when that
has passed, stop eu-3 gracefully. Fill a round at eu-1. CONTROL=1 waits 15 s after `remove-region`.
Promises: G7, M3, O7, O5.
Expected: the round is final within 20 s, since only one replica is down.

Tags: hang
"""

import time

from harness import Cluster, Verdict, run_checks
from membership_changes import IS_CONTROL


def check_seal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    cluster.write_updates("us-1", ("FILL", "rounds:1", 0, "ada"))
    cluster.run_latchdb("replica", "remove-region", "us", "--yes", "--timeout-seconds", 60, at="eu-1")
    if IS_CONTROL:
        time.sleep(15)
    cluster.run_latchdb("replica", "check-restart", at="eu-3")
    cluster.run_action("stop", "eu-3")
    cluster.require_replies(("eu-1",), ("FILL", "rounds:2", 0, "bob"), "OK")
    reply = cluster.execute_command("eu-1", "FINAL", "rounds:2", "WAIT", 20_000)
    blockers = sorted(blocker["replica"] for blocker in cluster.get_status("eu-1")["seal_blockers"])
    return Verdict(
        reply == ["bob"],
        f"expected ['bob'] within 20 s; FINAL replies {reply}, and waits for the streams of {blockers}",
    )


run_checks(check_seal)

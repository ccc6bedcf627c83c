"""The loss of the region that took `accept-loss` reopens no final key of another home region.

Steps: restore a backup into eu and us, and send `accept-loss` to us. Finish a round whose home is eu. Kill every
replica, start eu, and declare us destroyed. Report another result for the round, and run `accept-loss`, as the alarm
says. CONTROL=1 sends the first `accept-loss` to eu.
Promises: G5, B12, O16. Expected: SEALED, and the final value stays, since every update of the round has survived.

Tags: double
"""

import os

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

NAMES = (*EU_NAMES, *US_NAMES)


def check_final_value(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    cluster.run_latchdb("backup", "latest.backup", at="eu-1")
    cluster.restore_backup("latest.backup", *NAMES)
    cluster.start_replicas(*NAMES)
    cluster.require_readiness(*NAMES)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1" if os.environ.get("CONTROL") == "1" else "us-1")
    cluster.require_replies(["eu-1"], ("FILL", "home:1", 0, "ada"), "OK")
    cluster.require_replies(NAMES, ("FINAL", "home:1"), ["ada"])

    cluster.kill_replicas(*NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:ada", "match-1"), "OK")
    cluster.run_latchdb("replica", "declare-destroyed", *US_NAMES, "--yes", at="eu-1")
    cluster.require_replies(["eu-1"], ("FILL", "rounds:1", 0, "ada"), "OK")
    replies = []

    def report_rival_result() -> bool:
        replies.append(cluster.execute_command("eu-1", "FILL", "home:1", 0, "bob"))
        return replies[-1] in ("OK", Error("SEALED"))

    # The loss of us can keep the round pending until it is accepted.
    is_answered = wait_until(report_rival_result, 20)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_equal(is_answered or wait_until(report_rival_result, 20), True, "OK or SEALED for the second result")
    value = cluster.execute_command("eu-1", "FINAL", "home:1", "WAIT", 10_000)
    require_equal(value in (["ada"], Error("CONFLICT")), True, f"a final answer, which was {value!r}")
    return Verdict(value == ["ada"], f"the round was final as ada; a rival got {replies[-1]!r}, and FINAL is {value!r}")


run_checks(check_final_value)

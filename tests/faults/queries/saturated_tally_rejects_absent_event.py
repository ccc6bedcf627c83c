"""`CONTAINS` replies nil for an event that a saturated tally has not counted, and `NEVER` once that tally is final.

Steps: count an event whose amount is 2^63 - 1. Ask for another event, seal the key, and ask again.
CONTROL=1 uses the amount 2^63 - 2.
Promises: Q38, Q4 (totals saturate).
Expected: nil, and then `NEVER`.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks

MAX_TOTAL = 2**63 - 1


def check_absent_event(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces]\ngold = { type = "tally", sealable = true }\n')
    session = cluster.open_session("eu-1")
    require_equal(session.execute_command("TALLY", "gold:ada", "match-1", MAX_TOTAL - IS_CONTROL), "OK", "TALLY")
    open_reply = session.execute_command("CONTAINS", "gold:ada", "match-2")
    require_equal(session.execute_command("SEAL", "gold:ada"), "OK", "SEAL")
    final_reply = session.execute_command("CONTAINS", "gold:ada", "match-2", "WAIT", 10_000)
    return Verdict(
        open_reply is None and "NEVER" in repr(final_reply),
        f"CONTAINS replied {open_reply!r} and then {final_reply!r}, expected nil and then NEVER",
    )


run_checks(check_absent_event)

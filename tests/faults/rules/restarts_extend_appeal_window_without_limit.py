"""An appeal window ends although no replica runs for all of it, as with daily deployments and `seal_after = "72h"`.

Steps: with a window of 6 s, fill a round. Restart the replicas in turn, for up to 15 s.
With CONTROL=1, no replica restarts.
Promise: docs/data-modelling.md#deadlines.
Expected: the round becomes final.

Tags: hang
"""

import itertools
import time

from fault_steps import IS_CONTROL, restart_after_kill
from harness import EU_NAMES, Cluster, Verdict, run_checks


def check_window(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='keyspaces.results = { type = "slots(1)", seal_after = "6s" }')
    cluster.write_updates("eu-1", ("FILL", "results:1", 0, "ada"))
    names, deadline, reply = itertools.cycle(EU_NAMES), time.monotonic() + 15, None
    while reply != ["ada"] and time.monotonic() < deadline:
        name = next(names)
        if not IS_CONTROL:
            restart_after_kill(cluster, name)
        cluster.require_readiness(name)
        reply = cluster.execute_command(name, "FINAL", "results:1", "WAIT", 500)
    return Verdict(reply == ["ada"], f"FINAL replies {reply}")


run_checks(check_window)

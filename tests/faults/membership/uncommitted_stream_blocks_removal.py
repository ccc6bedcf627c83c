"""A removal that waits for a stream without a committed batch says what to do.

Steps: in a region of six, stop eu-1. Cut off eu-2 and eu-6 while the syncs of eu-6 are blocked. eu-2 opens a stream
that names eu-6 and eu-1, and cannot commit its empty first batch. Kill eu-2, end the faults, and start eu-2. Once seals
work, run `replica remove eu-1`.
CONTROL=1 does not restart eu-2.
Promise: O3.
Expected: the removal succeeds, or its error says that eu-1 holds an open stream.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, SIX_NAMES, partition_network, restart_after_kill, retry_update
from harness import Cluster, Verdict, run_checks

RUNNING_NAMES = SIX_NAMES[1:]


def check_removal(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", replica_count=6)
    cluster.run_action("stop", "eu-1")
    time.sleep(3)
    cluster.set_sync_faults("eu-6", is_blocked=True)
    partition_network(cluster, ["eu-2", "eu-6"], ["eu-3", "eu-4", "eu-5"])
    time.sleep(3)
    if not IS_CONTROL:
        restart_after_kill(cluster, "eu-2")
    cluster.set_sync_faults("eu-6")
    cluster.run_action("heal")
    cluster.require_readiness(*RUNNING_NAMES)
    retry_update(cluster, "eu-3", "FILL", "rounds:1", 0, "a")
    cluster.require_replies(RUNNING_NAMES, ("FINAL", "rounds:1"), ["a"])
    has_succeeded, output = cluster.try_latchdb("replica", "remove", "eu-1", "--timeout-seconds", 25, at="eu-3")
    return Verdict(has_succeeded or "holds an open stream" in output, f"replica remove: {output.splitlines()[-1]}")


run_checks(check_removal)

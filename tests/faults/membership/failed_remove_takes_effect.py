"""A `replica remove` that fails has not removed the replica.

Steps: in a region of four, kill eu-4. Block the syncs of eu-3, which keeps answering, and remove eu-4 with a timeout of
6 s. With CONTROL=1, no sync is blocked.
Cause: a removal checks its witnesses before and after it takes effect, and a witness can fail in between.
Promise: O3. Expected: the command succeeds, or eu-4 is still a member.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, run_checks
from membership_changes import list_member_names


def check_removal(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", "--no-proxy", replica_count=4)
    cluster.run_latchdb("replica", "check-restart", "--timeout-seconds", 60, at="eu-4")
    cluster.kill_replicas("eu-4")
    cluster.require_replies(["eu-1"], ("FILL", "rounds:1", 0, "ada"), "OK")
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:1"), ["ada"])
    cluster.require_readiness(*EU_NAMES)
    cluster.set_sync_faults("eu-3", is_blocked=not IS_CONTROL)
    timeout_seconds = 60 if IS_CONTROL else 6
    is_removed, output = cluster.try_latchdb(
        "replica", "remove", "eu-4", "--timeout-seconds", timeout_seconds, at="eu-1"
    )
    cluster.set_sync_faults("eu-3")
    is_member = "eu-4" in list_member_names(cluster, "eu-1")
    return Verdict(is_removed != is_member, f"eu-4 is a member: {is_member}; the command prints {output[-200:]!r}")


run_checks(check_removal)

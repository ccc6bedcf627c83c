"""A member that is downgraded after `activate-version` has failed keeps running.

Steps: start two regions with release 0.5.0 (`LATCHDB_0_5_0`), and upgrade every replica. Block the syncs of us, so that
`activate-version 8` gets every report and then times out. Downgrade eu-3, and let the syncs continue.
With CONTROL=1, the activation is a dry run.
Cause: the activation is a proposal that another replica may already have seen as final, so it cannot be withdrawn.
Promise: O21. Expected: eu-3 has not exited 5 s after the next seal.

Tags: promise
"""

import os

import harness
from fault_steps import IS_CONTROL, restart_after_kill
from harness import BINARY, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

OLD_BINARY = os.environ["LATCHDB_0_5_0"]


def check_downgrade(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    harness.BINARY = OLD_BINARY
    cluster.start_regions("eu,us", "--no-proxy")
    harness.BINARY = BINARY
    restart_after_kill(cluster, *cluster.replicas)
    cluster.require_readiness(*cluster.replicas)
    cluster.run_latchdb("replica", "activate-version", 8, "--dry-run", "--timeout-seconds", 60, at="eu-1")
    for name in US_NAMES:
        cluster.set_sync_faults(name, is_blocked=True)
    options = ["--dry-run"] * IS_CONTROL
    has_succeeded, _ = cluster.try_latchdb(
        "replica", "activate-version", 8, *options, "--timeout-seconds", 3, at="eu-1"
    )
    require_equal(has_succeeded and not IS_CONTROL, False, "an activation without the syncs of us")

    harness.BINARY = OLD_BINARY
    restart_after_kill(cluster, "eu-3")
    harness.BINARY = BINARY
    for name in US_NAMES:
        cluster.set_sync_faults(name)
    cluster.require_replies(["eu-1"], ("FILL", "rounds:1", 0, "ada"), "OK")
    cluster.require_replies(["eu-1"], ("FINAL", "rounds:1"), ["ada"])
    has_exited = wait_until(lambda: cluster.has_exited("eu-3"), 5)
    return Verdict(not has_exited, f"the downgraded eu-3 has exited: {has_exited}, expected False")


run_checks(check_downgrade)

"""In a region that was removed and added again, a restarted replica becomes ready without another region.

Steps: with regions eu and us, run `remove-region us`, add us again with new replicas, and run `remove-region eu`. Then
restart us-4 as in docs/operations.md#restart. CONTROL=1 gives the added region a new name.
Promises: O7, O5, G7, G8, B1.
Expected: us-4 passes `check-restart` again, and acknowledges FILL.

Tags: hang
"""

from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas, get_cluster_directory

SCHEMA = '[keyspaces.rounds]\ntype = "slots(1)"\n'
NAMES = ("us-4", "us-5", "us-6")


def remove_region(cluster: Cluster, region: str, at: str) -> None:
    options = ("--yes", "--cluster-directory", get_cluster_directory(cluster), "--timeout-seconds", 60)
    cluster.run_latchdb("replica", "remove-region", region, *options, at=at)


def check_restart(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    remove_region(cluster, "us", at="eu-1")
    add_replicas(
        cluster, "eu-1", "us-new" if IS_CONTROL else "us", dict(zip(NAMES, ("us-a", "us-b", "us-c"), strict=False))
    )
    cluster.start_replicas(*NAMES)
    cluster.require_readiness(*NAMES)
    remove_region(cluster, "eu", at="us-4")
    cluster.kill_replicas(*EU_NAMES)
    cluster.require_replies(("us-4",), ("FILL", "rounds:1", 0, "ada"), "OK")
    cluster.require_replies(NAMES, ("FINAL", "rounds:1"), ["ada"])

    cluster.run_latchdb("replica", "check-restart", at="us-4")
    cluster.processes["us-4"].terminate()
    cluster.processes["us-4"].wait()
    cluster.start_replicas("us-4")
    check_command = ("replica", "check-restart", "--timeout-seconds", 2)
    has_passed = wait_until(lambda: cluster.try_latchdb(*check_command, at="us-4")[0], 40)
    reply = cluster.execute_command("us-4", "FILL", "rounds:2", 0, "bob")
    return Verdict(
        has_passed and reply == "OK",
        f"expected check-restart to pass within 40 s of the restart, and OK; it passed: {has_passed}, and FILL replies {reply}",
    )


run_checks(check_restart)

"""After a power loss, `backup --allow-incomplete` works while another region is down, even if a seal was recent.

Steps: with regions eu and us, run `schema seal`. Kill every replica, start only eu, and take a backup with
`--allow-incomplete`. CONTROL=1 leaves the seal out.
Promise: O13 ("With --allow-incomplete, it then writes what the replica has"). Expected: a marked backup.

Tags: promise
"""

import os

from harness import EU_NAMES, Cluster, Verdict, run_checks


def check_backup(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    cluster.require_replies(["eu-1"], ("TALLY", "wins:ada", "match-1"), "OK")
    if os.environ.get("CONTROL") != "1":
        cluster.run_latchdb("schema", "seal", "board", "--yes", at="eu-1")
    cluster.kill_replicas(*cluster.replicas)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:ada", "match-2"), "OK")
    options = ("--allow-incomplete", "--timeout-seconds", 25)
    has_backup, output = cluster.try_latchdb("backup", "latest.backup", *options, at="eu-1")
    return Verdict(has_backup, f"expected a marked backup, and got: {output.splitlines()[-1]}")


run_checks(check_backup)

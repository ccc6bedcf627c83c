"""`check-restart` covers the old updates of a destroyed region whose new members have not started.

Steps: us acknowledges 100 wins and 30 MB of members, and is declared destroyed. Add us again, and start none of its
replicas. Give eu-3 and then eu-2 an empty disk that is too small for a checkpoint (a file size limit), and wait for
`check-restart` after each. If both pass, kill all replicas, and empty the disk of eu-1. CONTROL=1 gives the added region
a new name.
Promises: G21, O7, M3, M5 (`single_copy`).
Expected: `check-restart` fails, or the 100 wins survive.

Tags: loss
"""

import os
import resource
import time

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, build_tallies, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas, get_cluster_directory

MEMBER_COUNT, FILE_LIMIT_BYTES = 30_000, 20 << 20


def replace_disk(cluster: Cluster, name: str) -> bool:
    """Returns whether `check-restart` passes at replica `name` within 20 s."""
    cluster.kill_replicas(name)
    cluster.delete_data(name)
    cluster.start_replicas(name)
    resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_FSIZE, (FILE_LIMIT_BYTES, FILE_LIMIT_BYTES))
    return wait_until(lambda: cluster.try_latchdb("replica", "check-restart", "--timeout-seconds", 2, at=name)[0], 20)


def check_copies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    cluster.write_updates("us-1", *build_tallies("wins:ada", 100))
    cluster.open_session("us-1").execute_pipeline([("SADD", "badges:1", os.urandom(1000)) for _ in range(MEMBER_COUNT)])
    cluster.require_replies(EU_NAMES, ("ATLEAST", "badges:1", MEMBER_COUNT), 1)
    cluster.kill_replicas(*US_NAMES)
    time.sleep(2)
    options = ("--yes", "--cluster-directory", get_cluster_directory(cluster), "--timeout-seconds", 60)
    cluster.run_latchdb("replica", "declare-destroyed", *US_NAMES, *options, at="eu-1")
    cluster.accept_loss("eu-1")
    add_replicas(cluster, "eu-1", "us-new" if IS_CONTROL else "us", {"us-4": "us-a", "us-5": "us-b", "us-6": "us-c"})
    if not (replace_disk(cluster, "eu-3") and replace_disk(cluster, "eu-2")):
        return Verdict(True, "check-restart fails while only eu-1 has a copy, as expected")
    cluster.kill_replicas(*EU_NAMES)
    cluster.delete_data("eu-1")
    cluster.start_replicas(*EU_NAMES)
    holds, summary = cluster.check_replies(EU_NAMES, ("PROGRESS", "wins:ada"), 100)
    return Verdict(holds, f"after check-restart has passed and one more disk is lost, {summary}")


run_checks(check_copies)

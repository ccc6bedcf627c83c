"""The replicas of an added region do not pass /ready before they have copied the state.

Steps: write 100 wins in eu. Add region ap, and start it while it cannot reach eu yet, as behind a firewall. Read /ready
and the wins there. CONTROL=1 omits the partition.
Promises: O23, M1.
Expected: a replica that passes /ready has the 100 wins.

Tags: promise
"""

import time

from harness import Cluster, Verdict, build_tallies, run_checks
from membership_changes import IS_CONTROL, add_replicas

NAMES = ("ap-1", "ap-2", "ap-3")


def check_readiness(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 100))
    add_replicas(cluster, "eu-1", "ap", {name: name for name in NAMES})
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "ap")
    cluster.start_replicas(*NAMES)
    time.sleep(10)
    routable = [name for name in NAMES if cluster.get_status(name).get("is_routable")]
    replies = [cluster.execute_command(name, "PROGRESS", "wins:ada") for name in routable]
    return Verdict(
        set(replies) <= {100}, f"expected 100 wherever /ready passes; it passes at {routable}, which reply {replies}"
    )


run_checks(check_readiness)

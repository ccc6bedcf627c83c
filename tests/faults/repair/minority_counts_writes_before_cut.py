"""The write limit of a minority does not count what its region wrote before the cut.

Steps: in a region of 15 with default settings, write 48 MiB. Then cut its six origins off from its nine learners, and
send one update to each origin. With CONTROL=1, nothing is written before the cut.
Promise: G15, B1. A cut-off minority refuses updates only after it has written 32 MiB while cut off.
Expected: no origin refuses the update with `minority_backlog_bytes`.

Tags: promise
"""

import time

from convergence import IS_CONTROL, overwrite_scores
from harness import Cluster, Verdict, require_equal, run_checks, wait_until


def check_minority_limit(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=15)
    names = list(cluster.replicas)

    def list_origins() -> list[str]:
        return [name for name in names if cluster.get_status(name)["is_origin"]]

    require_equal(wait_until(lambda: len(list_origins()) == 6, 30), True, "six origins")
    if not IS_CONTROL:
        overwrite_scores(cluster, list_origins()[0], 48 << 20)
    origins = list_origins()
    require_equal(2 * len(origins) < len(names), True, "whether the origins are a minority")
    cluster.run_action("partition", ",".join(origins), ",".join(name for name in names if name not in origins))
    time.sleep(10)
    replies = {name: str(cluster.execute_command(name, "TALLY", "wins:ada", name)) for name in origins}
    refusals = {name: reply for name, reply in replies.items() if "minority_backlog_bytes" in reply}
    return Verdict(not refusals, f"the first updates after the cut have these refusals, expected none: {refusals}")


run_checks(check_minority_limit)

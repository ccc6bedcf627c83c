"""`replica remove` refuses a replica that runs and serves, even if the replica that is asked cannot reach it.

Steps: of seven replicas, cut the link between eu-2 and a learner. The learner still acknowledges updates, and five
members reach it. Run `replica remove` for it at eu-2. CONTROL=1 omits the cut.
Promise: O3 ("refused if the replica runs").
Expected: the removal is refused.

Tags: promise
"""

import time

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import IS_CONTROL


def check_removal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=7)

    def list_learners() -> list[str]:
        return [name for name in ("eu-1", "eu-4", "eu-7") if not cluster.get_status(name)["is_origin"]]

    time.sleep(4)
    require_equal(wait_until(list_learners, 20), True, "the existence of a learner")
    learner = list_learners()[-1]
    if not IS_CONTROL:
        cluster.run_action("partition", "eu-2", learner)
    time.sleep(4)
    cluster.require_replies((learner,), ("TALLY", "wins:ada", "match-1"), "OK")
    is_removed, output = cluster.try_latchdb("replica", "remove", learner, "--timeout-seconds", 8, at="eu-2")
    return Verdict(
        not is_removed, f"expected a refusal for the running {learner}; the output is: {output.splitlines()[-1]}"
    )


run_checks(check_removal)

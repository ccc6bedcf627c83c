"""A member whose machine died before an addition can be removed, if no other disk was lost.

Steps: kill eu-1 of three replicas, and wait until seals have resumed. Add replicas, start them, wait 3 s, and remove eu-1.
The first check adds eu-4 and eu-5 in two failure groups, and sends the removal to eu-2. The second adds only eu-4, and sends the
removal there. CONTROL=1 adds only eu-4, and sends the removal to eu-2.
Promise: O3; docs/operations.md#members (`remove` is refused only while another member "is unreachable or has just lost its disk").
Expected: the removal succeeds within 5 s.

Tags: hang
"""

import time
from functools import partial

from fault_steps import IS_CONTROL, retry_update
from harness import Cluster, Verdict, run_checks
from members_support import SCHEMA, start_added_replicas, try_member_change


def check_removal(failure_groups: dict[str, str], at: str, cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    # The first start causes the same suspicion, which a running eu-1 clears.
    time.sleep(3)
    cluster.kill_replicas("eu-1")
    retry_update(cluster, "eu-2", "FILL", "rounds:1", 0, "ada")
    cluster.require_replies(["eu-2", "eu-3"], ("FINAL", "rounds:1"), ["ada"])
    start_added_replicas(cluster, "eu-2", "eu", failure_groups)
    time.sleep(3)
    is_removed, output = try_member_change(cluster, at, "remove", "eu-1", timeout_seconds=5)
    return Verdict(is_removed, f"after adding {list(failure_groups)}, {at} replies: {output.splitlines()[-1]}")


if IS_CONTROL:
    run_checks(partial(check_removal, {"eu-4": "eu-a"}, "eu-2"))
run_checks(
    partial(check_removal, {"eu-4": "eu-a", "eu-5": "eu-b"}, "eu-2"), partial(check_removal, {"eu-4": "eu-a"}, "eu-4")
)

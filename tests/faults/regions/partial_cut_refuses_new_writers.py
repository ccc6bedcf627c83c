"""A new writer can increment a counter with `survives = "region"` while its region reaches only one of the two others.

Steps: partition eu from ap, while us reaches both. Take 12 writers in eu, and repeat one increment of each for up to 8 s.
CONTROL=1 cuts ap off from us too.
Promise: D2, G16.
Expected: every increment is acknowledged.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, create_writer, partition_network
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until
from region_outages import start_spanning_cluster


def check_increments(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    partition_network(cluster, ["ap"], ["eu", "us"] if IS_CONTROL else ["eu"])
    time.sleep(4)
    pending = {create_writer(cluster, name): name for name in 4 * EU_NAMES}
    replies = []

    def send_increments() -> bool:
        for writer_id, name in list(pending.items()):
            replies.append(cluster.execute_command(name, "INCRBY", "points:ada", 1, "DOT", writer_id, 1))
            if replies[-1] == "OK":
                del pending[writer_id]
        return not pending

    return Verdict(wait_until(send_increments, 8), f"{len(pending)} of 12 new writers fail: {replies[-1]}")


run_checks(check_increments)

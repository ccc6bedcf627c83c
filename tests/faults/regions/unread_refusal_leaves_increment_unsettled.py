"""An increment of a counter that survives a region can be settled in another region, also if its first reply is lost.

Steps: cut eu off. At once send `WRITER` to eu-1, and an `INCRBY` of that writer, whose reply the client does not read. Repeat the same
`INCRBY` at us-1 for 8 s, while eu stays cut off. CONTROL=1 takes the writer 1 s before the cut.
Promises: D13, D5; docs/surviving-a-region.md#clients: "Any writer works, and its increments may be retried in any region".
Expected: `WRITER` is refused, or a retry at us-1 gets `OK`.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, create_writer
from harness import Cluster, Verdict, run_checks
from region_outages import cut_off_regions, repeat_update, start_spanning_cluster
from resp import Error


def check_retry_without_first_reply(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    writer_id = create_writer(cluster, "eu-1")
    repeat_update(cluster, "eu-1", ("INCRBY", "points:setup", 1, "DOT", writer_id, 1))
    connection = cluster.open_session("eu-1")
    time.sleep(1)
    cut_off_regions(cluster, "eu")
    if not IS_CONTROL and isinstance(writer_id := connection.execute_command("WRITER"), Error):
        return Verdict(True, f"WRITER replies {writer_id}")
    increment = ("INCRBY", "points:ada", 1, "DOT", writer_id, 2)
    connection.send_commands([increment])
    reply = repeat_update(cluster, "us-1", increment, timeout_seconds=8)
    return Verdict(reply == "OK", f"the last retry at us-1 replies {reply}, expected OK")


run_checks(check_retry_without_first_reply)

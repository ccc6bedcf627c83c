"""The Python library settles an increment, and reads its session, in another region once its own is cut off.

Steps: increment a counter that survives a region in eu. Cut eu off, and at once increment it again. Write an ordinary key in
eu, so that the session has a position which us lacks. Kill eu, and read the counter. CONTROL=1 cuts nothing off.
Promises: G3, G4. Expected: both increments are acknowledged, and the session reads a total of 2.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, run_checks
from region_outages import cut_off_regions, list_names, start_spanning_cluster

latchdb = import_client()


def check_failover(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    with latchdb.Client([cluster.get_address(name) for name in ("eu-1", "us-1")]) as client:
        client.increment_counter("points:ada", 1)
        if not IS_CONTROL:
            cut_off_regions(cluster, "eu")
        try:
            client.increment_counter("points:ada", 1)
        except latchdb.CommandError as error:
            return Verdict(False, f"the second increment fails: {error!r}")
        connection = cluster.open_session("eu-1")
        connection.execute_command("MAX", "best:ada", 1)
        client.join_session(connection.execute_command("SESSION"))
        cluster.kill_replicas(*list_names(cluster, "eu"))
        try:
            total = client.get_progress("points:ada")
        except latchdb.CommandError as error:
            return Verdict(False, f"the query fails: {error!r}")
    return Verdict(total == 2, f"the total is {total}, expected 2")


run_checks(check_failover)

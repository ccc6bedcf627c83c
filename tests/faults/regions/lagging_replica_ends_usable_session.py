"""A replica that is only behind does not tell a session to start anew, if that session works at other replicas.

Steps: destroy eu with an ordinary update of a session, and accept the loss. Cut sa off. Add a keyspace in us, and let the session
update a keyspace with `survives = "region"` there. Read that key in sa. CONTROL=1 adds no keyspace.
Promise: D3, G18.
Expected: sa replies `LAGGING`, and does not say that the token covers lost updates.

Tags: promise
"""

from fault_steps import IS_CONTROL, declare_destroyed
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, list_names, start_spanning_cluster
from resp import Error


def check_message(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, "eu,us,ap,sa", round_trip_ms=10)
    cut_off_regions(cluster, "eu")
    _, token = cluster.execute_command("eu-1", "MAX", "best:ada", 1, "AFTER", "new")
    cluster.kill_replicas(*list_names(cluster, "eu"))
    declare_destroyed(cluster, list_names(cluster, "eu"), at="us-spanning")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="us-spanning")
    cut_off_regions(cluster, "sa")
    if not IS_CONTROL:
        cluster.run_latchdb("schema", "apply", cluster.write_file("new.toml", 'keyspaces.new.type = "max"'), at="us-1")
    session = cluster.open_session("us-1")
    session.execute_command("SESSION", token)
    is_acknowledged = wait_until(lambda: session.execute_command("TALLY", "wins:ada", "match-1") == "OK", 20)
    require_equal([is_acknowledged, session.execute_command("ATLEAST", "wins:ada", 1)], [True, 1], "the session in us")
    reply = cluster.execute_command("sa-1", "ATLEAST", "wins:ada", 1, "AFTER", session.execute_command("SESSION"))
    require_equal(reply, Error("LAGGING"), "the reply of sa-1")
    return Verdict("covers updates that were lost" not in reply.message, f"sa-1 replies {reply}")


run_checks(check_message)

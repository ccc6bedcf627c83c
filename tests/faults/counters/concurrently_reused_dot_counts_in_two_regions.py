"""Two different increments under one dot both count, if they are in flight together and two regions log them.

Steps: take a writer at eu-1. In one pipeline, send one sequence for a keyspace whose home is us, and for one without a
home region. No fault is needed.
Control: neither keyspace has a home region.
Promise: Q6: the reuse of a dot for another key, path or amount gets an error.
Expected: at most one of the increments gets `OK`.
Cause: each region logs its increment before it has applied that of the other.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks

SCHEMA = """
[keyspaces]
shots = { type = "counter" }
hits = { type = "counter" }
remote = { type = "counter", home_region = "us" }
"""


def check_reused_dot(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 200, schema=SCHEMA)
    connection, keys = cluster.open_session("eu-1"), ("hits:ada" if IS_CONTROL else "remote:ada", "shots:ada")
    writer_id = connection.execute_command("WRITER")
    cluster.require_replies(["eu-1"], ("INCRBY", keys[0], 1, "DOT", writer_id, 1), "OK")
    replies = connection.execute_pipeline([("INCRBY", key, 1, "DOT", writer_id, 2) for key in keys])
    return Verdict(replies != ["OK", "OK"], f"the two uses of the dot get {replies}, expected at most one OK")


run_checks(check_reused_dot)

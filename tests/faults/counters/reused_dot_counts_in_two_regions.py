"""K51: a dot that has counted gets an error for a keyspace with another home region.

Steps: take a writer at eu-1. Over the same connection, send sequence 1 for a keyspace without a home region, and then
sequence 1 for a keyspace whose home is us. No fault is needed.
Control: the second keyspace has no home region.
Promise: Q6: the reuse of a dot for another key, path or amount gets an error.
Expected: the second increment gets an error, and does not count.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks

SCHEMA = """
[keyspaces]
shots = { type = "counter", progress_cap = 100 }
hits = { type = "counter", progress_cap = 100 }
remote = { type = "counter", progress_cap = 100, sealable = true, home_region = "us" }
"""


def check_reused_dot(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    connection, key = cluster.open_session("eu-1"), "hits:ada" if IS_CONTROL else "remote:ada"
    dot = ("DOT", connection.execute_command("WRITER"), 1)
    cluster.write_updates("eu-1", ("INCRBY", "shots:ada", 5, *dot))
    cluster.require_replies(list(cluster.replicas), ("PROGRESS", "shots:ada"), 5)
    reply = connection.execute_command("INCRBY", key, 7, *dot)
    total = connection.execute_command("PROGRESS", key)
    return Verdict(
        reply != "OK" and total == 0, f"the reused dot gets {reply!r}, and {key} is {total!r}, expected ERR and 0"
    )


run_checks(check_reused_dot)

"""If a home region has one running replica, and so refuses every update, the metrics of the other regions say so.

Steps: kill eu-2 and eu-3. For 8 s, update a sealable and an unsealable keyspace whose home is eu at us-1, and compare the replies with
its metrics. CONTROL=1 kills only eu-3.
Promise: M9.
Expected: each update is accepted, `latchdb_ready` is 0, or `latchdb_keyspace_refusing_updates` names its keyspace.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks, wait_until

SCHEMA = """
[keyspaces]
rounds = { type = "slots(1)", home_region = "eu" }
best = { type = "max", home_region = "eu" }
"""
UPDATES = {"rounds": ("FILL", "rounds:1", 0, "ada"), "best": ("MAX", "best:ada", 1)}


def check_metrics(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_updates("us-1", ("FILL", "rounds:before", 0, "ada"), ("MAX", "best:before", 1))
    cluster.kill_replicas(*(["eu-3"] if IS_CONTROL else ["eu-2", "eu-3"]))
    unreported_errors = {}

    def is_consistent() -> bool:
        unreported_errors.clear()
        for keyspace, update in UPDATES.items():
            reply = cluster.execute_command("us-1", *update)
            is_ready = cluster.get_metric("us-1", "latchdb_ready")
            if reply != "OK" and is_ready and keyspace not in cluster.list_refusing_keyspaces("us-1"):
                unreported_errors[keyspace] = str(reply)
        return not unreported_errors

    holds = wait_until(is_consistent, 8)
    return Verdict(holds, f"the errors that the metrics of us-1 do not report are {unreported_errors}, expected none")


run_checks(check_metrics)

"""If the home region of a race refuses every finisher, the metrics of the other regions say so.

Steps: kill eu-3, and wait until seals have resumed. Kill and start eu-2. eu is then not admitted, which is a documented limit.
For 8 s, send finishers of a race whose home is eu to us-1, and compare the replies with its metrics. The keyspace is not sealable.
CONTROL=1 leaves eu-2 running.
Promise: M9.
Expected: a finisher is accepted, `latchdb_ready` is 0, or `latchdb_keyspace_refusing_updates` names the keyspace.

Tags: promise
"""

from fault_steps import IS_CONTROL, restart_after_kill
from harness import Cluster, Verdict, run_checks, wait_until

SCHEMA = """
[keyspaces]
best = { type = "max" }
rounds = { type = "slots(1)", home_region = "eu" }
laps = { type = "tally", home_region = "eu", triggers.race = { at_least = 1, first = 1000, groups = ["payer"] } }
"""


def check_metrics(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.kill_replicas("eu-3")
    cluster.require_replies(["us-1"], ("FILL", "rounds:before", 0, "ada"), "OK")
    cluster.require_replies(["eu-1", "eu-2", "us-1"], ("FINAL", "rounds:before"), ["ada"])
    if not IS_CONTROL:
        restart_after_kill(cluster, "eu-2")
    cluster.require_replies(["eu-1", "eu-2"], ("MAX", "best:ada", 1), "OK")
    replies = []

    def is_consistent() -> bool:
        replies.append(cluster.execute_command("us-1", "TALLY", f"laps:{len(replies)}", "lap-1"))
        is_ready = cluster.get_metric("us-1", "latchdb_ready")
        return replies[-1] == "OK" or not is_ready or "laps" in cluster.list_refusing_keyspaces("us-1")

    holds = wait_until(is_consistent, 8)
    refusing_names = cluster.list_refusing_keyspaces("us-1")
    return Verdict(holds, f"the last TALLY at us-1 got {replies[-1]}; its refusing keyspaces are {refusing_names}")


run_checks(check_metrics)

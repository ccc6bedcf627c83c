"""If a home region refuses every round, the metrics of the other regions say so.

Steps: kill eu-3, and wait until seals have resumed. Kill and start eu-2. eu then refuses rounds, which is a documented limit.
For 5 s, fill rounds whose home is eu at us-1, and compare the replies with its metrics. CONTROL=1 leaves eu-2 running.
Promise: M9.
Expected: a round is accepted, `latchdb_ready` is 0, or `latchdb_keyspace_refusing_updates` names the keyspace.

Tags: promise
"""

from fault_steps import IS_CONTROL, restart_after_kill
from harness import Cluster, Verdict, run_checks, wait_until

SCHEMA = '[keyspaces]\nwins = { type = "tally" }\nhome = { type = "slots(1)", home_region = "eu" }\n'


def check_metrics(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.kill_replicas("eu-3")
    cluster.require_replies(["us-1"], ("FILL", "home:before", 0, "ada"), "OK")
    cluster.require_replies(["eu-1", "eu-2", "us-1"], ("FINAL", "home:before"), ["ada"])
    if not IS_CONTROL:
        restart_after_kill(cluster, "eu-2")
    cluster.require_replies(["eu-1", "eu-2"], ("TALLY", "wins:ada", "match-1"), "OK")
    replies = []

    def is_consistent() -> bool:
        replies.append(cluster.execute_command("us-1", "FILL", f"home:{len(replies)}", 0, "ada"))
        is_reported = "home" in cluster.list_refusing_keyspaces("us-1") or not cluster.get_metric(
            "us-1", "latchdb_ready"
        )
        return replies[-1] == "OK" or is_reported

    holds = wait_until(is_consistent, 5)
    refusing_names = cluster.list_refusing_keyspaces("us-1")
    return Verdict(holds, f"the last FILL at us-1 got {replies[-1]}; its refusing keyspaces are {refusing_names}")


run_checks(check_metrics)

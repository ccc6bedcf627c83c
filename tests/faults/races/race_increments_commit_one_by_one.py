"""Pipelined increments with writers of two replicas share their commits once the race of their keyspace is decided.

Steps, without any fault: `kills` is a counter with home region us, 150 ms away, and a trigger with `first = 1`. One key
wins that race. One connection to eu-1 then pipelines 64 increments of other keys, none of which meets the threshold.
They alternate between a writer of eu-1 and one of eu-2, as on a connection that two sessions share.
With CONTROL=1, eu-1 issues both writers.
Promises: Q1 (every command without WAIT replies within 5 s), docs/commands.md#pipelines (commands share commits).
Expected: the last reply arrives within 5 s.

Tags: promise
"""

import os
import time

from harness import Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
INCREMENT_COUNT = 64
SCHEMA = """
[keyspaces.kills]
type = "counter"
home_region = "us"
triggers.race = { at_least = 100, first = 1, groups = ["payer"] }
"""


def check_latency(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 150, schema=SCHEMA)
    writers = [cluster.execute_command(name, "WRITER") for name in ("eu-1", "eu-1" if IS_CONTROL else "eu-2")]
    for writer in writers:
        cluster.require_replies(["eu-1"], ("INCRBY", "kills:winner", 100, "DOT", writer, 1), "OK")
    connection = cluster.open_session("eu-1")
    require_equal(len(connection.execute_command("FEED", "race", "payer", "WAIT", 20_000)[1]), 1, "event count")
    increments = [
        ("INCRBY", f"kills:{index}", 1, "DOT", writers[index % 2], 2 + index // 2) for index in range(INCREMENT_COUNT)
    ]
    started_at = time.monotonic()
    require_equal(set(connection.execute_pipeline(increments)), {"OK"}, "replies to the increments")
    seconds = time.monotonic() - started_at
    return Verdict(seconds <= 5, f"{INCREMENT_COUNT} pipelined increments took {seconds:.1f} s, expected at most 5 s")


run_checks(check_latency)

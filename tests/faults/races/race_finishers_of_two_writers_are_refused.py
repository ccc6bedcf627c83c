"""A healthy region acknowledges pipelined race finishers whose writers belong to two replicas.

Steps, without any fault: `kills` is a counter race with `first = 2000`. One connection to eu-1 pipelines 2,000
increments, each of which finishes another key. They alternate between a writer of eu-1 and one of eu-2, as on a
connection that two sessions share. With CONTROL=1, eu-1 issues both writers.
Promises: Q21 (a pipeline acts as single commands in order), Q1, and the causes of `REFUSED` in
docs/data-modelling.md#races.
Expected: every increment gets `OK`, and the last reply arrives within 5 s.

Tags: promise
"""

import os
import time
from collections import Counter

from harness import Cluster, Verdict, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
INCREMENT_COUNT = 2000
SCHEMA = f"""
[keyspaces.shots]
type = "counter"
[keyspaces.kills]
type = "counter"
triggers.race = {{ at_least = 100, first = {INCREMENT_COUNT}, groups = ["payer"] }}
"""


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    writers = [cluster.execute_command(name, "WRITER") for name in ("eu-1", "eu-1" if IS_CONTROL else "eu-2")]
    for writer in writers:
        cluster.require_replies(["eu-1"], ("INCRBY", "shots:ada", 1, "DOT", writer, 1), "OK")
    cluster.require_replies(["eu-1"], ("ATLEAST", "shots:ada", 2), 1)
    increments = [
        ("INCRBY", f"kills:{index}", 100, "DOT", writers[index % 2], 2 + index // 2) for index in range(INCREMENT_COUNT)
    ]
    started_at = time.monotonic()
    reply_counts = Counter(map(str, cluster.open_session("eu-1").execute_pipeline(increments)))
    seconds = time.monotonic() - started_at
    summary = f"the replies are {dict(reply_counts)} after {seconds:.2f} s, expected only OK within 5 s"
    return Verdict(set(reply_counts) == {"OK"} and seconds <= 5, summary)


run_checks(check_replies)

"""Increments of an existing member do not wait for each other in a race on a member count.

Steps, without any fault: `kills` is a `map(counter)` with an open race to 100 members. One connection to eu-1 pipelines
8,000 increments of the one existing member of one key. They alternate between a writer of eu-1 and one of eu-2.
None changes the member count. With CONTROL=1, eu-1 issues both writers.
Promises: Q1, docs/data-modelling.md#races (only a finisher is refused), docs/commands.md#pipelines (shared commits).
Expected: every increment gets `OK`, and the last reply arrives within 5 s.

Tags: promise
"""

import os
import time
from collections import Counter

from harness import Cluster, Verdict, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
INCREMENT_COUNT = 8000
SCHEMA = """
[keyspaces.kills]
type = "map(counter)"
triggers.race = { at_least = 100, first = 1, groups = ["payer"] }
"""


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    writers = [cluster.execute_command(name, "WRITER") for name in ("eu-1", "eu-1" if IS_CONTROL else "eu-2")]
    for writer in writers:
        cluster.require_replies(["eu-1"], ("INCRBY", "kills:clan", 1, "AT", "troll", "DOT", writer, 1), "OK")
    cluster.require_replies(["eu-1"], ("ATLEAST", "kills:clan", 2, "AT", "troll"), 1)
    increments = [
        ("INCRBY", "kills:clan", 1, "AT", "troll", "DOT", writers[index % 2], 2 + index // 2)
        for index in range(INCREMENT_COUNT)
    ]
    started_at = time.monotonic()
    reply_counts = Counter(map(str, cluster.open_session("eu-1").execute_pipeline(increments)))
    seconds = time.monotonic() - started_at
    summary = f"the replies are {dict(reply_counts)} after {seconds:.2f} s, expected only OK within 5 s"
    return Verdict(set(reply_counts) == {"OK"} and seconds <= 5, summary)


run_checks(check_replies)

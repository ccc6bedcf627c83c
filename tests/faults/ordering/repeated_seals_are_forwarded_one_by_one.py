"""Repeated `SEAL` commands of one key with a remote home region are acknowledged on a healthy cluster.

Steps: start eu and us with a round trip of 150 ms. At us-1, send one pipeline in which each of the 64 results of a
round with `requires_seal` and home region eu is followed by a `SEAL`. CONTROL=1 sends only the last `SEAL`.
Promises: Q21 (a pipeline acts as single commands in order), Q13, docs/commands.md#updates (a repetition has no effect).
Expected: every reply is `OK`.

Tags: promise
"""

import os
import time
from collections import Counter

from harness import Cluster, Verdict, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SLOT_COUNT = 64
SCHEMA = f'[keyspaces]\nrounds = {{ type = "slots({SLOT_COUNT})", requires_seal = true, home_region = "eu" }}\n'


def check_pipeline(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 150, schema=SCHEMA)
    cluster.require_replies(["us-1"], ("FILL", "rounds:0", 0, "ada"), "OK")
    commands = []
    for index in range(SLOT_COUNT):
        commands.append(("FILL", "rounds:1", index, "ada"))
        if not IS_CONTROL or index == SLOT_COUNT - 1:
            commands.append(("SEAL", "rounds:1"))
    start_time = time.monotonic()
    reply_counts = Counter(map(str, cluster.open_session("us-1").execute_pipeline(commands)))
    summary = f"got {dict(reply_counts)} after {time.monotonic() - start_time:.1f} s, expected only OK"
    return Verdict(set(reply_counts) == {"OK"}, summary)


run_checks(check_pipeline)

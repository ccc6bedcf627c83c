"""A writer with a waiting race finisher gets no `EXPIRED` for its other increments.

Steps, without any fault: `kills` is a counter with an open race. One HTTP request to eu-1 finishes a key with a writer
of eu-2. It continues with 10,000 increments of a writer of eu-1, which alternate between `kills` and `shots`, a
keyspace without a race. Only the first of those in `kills` meets the threshold.
With CONTROL=1, eu-1 issues both writers.
Promises: Q7 (`EXPIRED` needs a retry beyond 4,096 gaps), C11.
Expected: every increment is acknowledged.

Tags: promise
"""

import json
import os
from collections import Counter

from harness import Cluster, Verdict, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
INCREMENT_COUNT = 10_000
SCHEMA = """
[keyspaces.shots]
type = "counter"
[keyspaces.kills]
type = "counter"
triggers.race = { at_least = 100, first = 1, groups = ["payer"] }
"""


def build_increment(key: str, amount: int, writer: object, sequence: int) -> dict[str, object]:
    return {"command": "incrby", "key": key, "amount": amount, "writer_id": str(writer), "sequence": sequence}


def check_results(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    writers = [cluster.execute_command(name, "WRITER") for name in ("eu-1" if IS_CONTROL else "eu-2", "eu-1")]
    for writer in writers:
        cluster.require_replies(["eu-1"], ("INCRBY", "shots:ada", 1, "DOT", writer, 1), "OK")
    cluster.require_replies(["eu-1"], ("ATLEAST", "shots:ada", 2), 1)
    updates = [build_increment("kills:first", 100, writers[0], 2)] + [
        build_increment(f"{'kills' if index % 2 else 'shots'}:{index}", 1 if index > 1 else 100, writers[1], 2 + index)
        for index in range(INCREMENT_COUNT)
    ]
    results = json.loads(cluster.send_http_request("eu-1", "/v1/updates", {"updates": updates}))["results"]
    counts = Counter(result["error"]["code"] if "error" in result else result["status"] for result in results)
    return Verdict("EXPIRED" not in counts, f"the results are {dict(counts)}, expected no EXPIRED")


run_checks(check_results)

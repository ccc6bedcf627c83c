"""Increments that finish no race get no `EXPIRED` on their first attempt.

Steps, without any fault: `kills` is a `map(counter)` with an open race to 100 members. One HTTP request to eu-1 has one
increment of the new member `troll` of `ada` with a writer of eu-2. It continues with 10,000 increments of a writer of
eu-1, which alternate between that member and the existing member of `bob`. No key gets a second member.
With CONTROL=1, `ada` has the member before the request.
Promises: Q7 (`EXPIRED` needs a retry beyond 4,096 gaps), C11, docs/data-modelling.md#races ("accepts all others").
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
[keyspaces.kills]
type = "map(counter)"
triggers.race = { at_least = 100, first = 1, groups = ["payer"] }
"""


def build_increment(key: str, writer: object, sequence: int) -> dict[str, object]:
    dot = {"writer_id": str(writer), "sequence": sequence}
    return {"command": "incrby", "key": key, "at": ["troll"], "amount": 1, **dot}


def check_results(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    writers = [cluster.execute_command(name, "WRITER") for name in ("eu-2", "eu-1")]
    for key, writer in zip(("kills:ada" if IS_CONTROL else "kills:eve", "kills:bob"), writers, strict=True):
        cluster.require_replies(["eu-1"], ("INCRBY", key, 1, "AT", "troll", "DOT", writer, 1), "OK")
        cluster.require_replies(["eu-1"], ("ATLEAST", key, 1), 1)
    updates = [build_increment("kills:ada", writers[0], 2)] + [
        build_increment("kills:bob" if index % 2 else "kills:ada", writers[1], 2 + index)
        for index in range(INCREMENT_COUNT)
    ]
    results = json.loads(cluster.send_http_request("eu-1", "/v1/updates", {"updates": updates}))["results"]
    counts = Counter(result["error"]["code"] if "error" in result else result["status"] for result in results)
    return Verdict("EXPIRED" not in counts, f"the results are {dict(counts)}, expected no EXPIRED")


run_checks(check_results)

"""Many `SEAL`s of one key in one request share a commit.

Steps, without any fault: post 8,000 `SEAL`s of one key in one HTTP request.
Promises: Q21 (a request acts as single commands in order), Q1.
Expected: every one is acknowledged.
CONTROL=1: each has a key of its own.

Tags: hang
"""

import json
import os
from collections import Counter

from harness import Cluster, Verdict, run_checks

SEAL_COUNT = 8_000
KEY_COUNT = SEAL_COUNT if os.environ.get("CONTROL") == "1" else 1


def check_seals(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    cluster.require_replies(["eu-1"], ("SEAL", "best:first"), "OK")
    updates = [{"command": "seal", "key": f"best:{index % KEY_COUNT}"} for index in range(SEAL_COUNT)]
    reply = json.loads(cluster.send_http_request("eu-1", "/v1/updates", {"updates": updates}))
    counts = dict(Counter(result["status"] for result in reply["results"]))
    return Verdict(counts == {"acknowledged": SEAL_COUNT}, f"the results are {counts}, expected only acknowledgements")


run_checks(check_seals)

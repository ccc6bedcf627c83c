"""A learner of a cut-off region accepts a batch while two large ones of other clients wait for seals.

Steps: eu is cut off from us, and a round is closed. Two HTTP requests to the learner each have 2.4 MB of set members, and a late `FILL`
of that round. Once their members are applied, a third client sends 0.5 MB of members to the idle learner.
With CONTROL=1, the late `FILL` is left out.
Promises: G14. Expected: the third request is acknowledged.

Tags: promise
"""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL, retry_update
from harness import Cluster, Verdict, run_checks
from overload_support import start_regions_with_learner

SCHEMA = '[keyspaces]\nrounds = { type = "slots(1)" }\nbadges = { type = "set" }\n'
MEMBER, LARGE_COUNT, SMALL_COUNT = "m" * 1000, 2400, 500
LATE_FILLS = [] if IS_CONTROL else [{"command": "fill", "key": "rounds:1", "index": 0, "value": "bob"}]


def check_batch(cluster: Cluster) -> Verdict:
    learner = start_regions_with_learner(cluster, "eu,us", schema=SCHEMA)
    cluster.run_action("partition", "eu", "us")
    time.sleep(3)
    retry_update(cluster, learner, "FILL", "rounds:1", 0, "ada")

    def post_members(player: str, member_count: int, fills: list[dict[str, object]]) -> Counter[str]:
        updates = [
            {"command": "sadd", "key": f"badges:{player}-{index}", "member": MEMBER} for index in range(member_count)
        ]
        reply = json.loads(cluster.send_http_request(learner, "/v1/updates", {"updates": updates + fills}))
        return Counter(result.get("error", {}).get("code", "OK") for result in reply["results"])

    with ThreadPoolExecutor() as executor:
        for player in ("ada", "bob"):
            executor.submit(post_members, player, LARGE_COUNT, LATE_FILLS)
        for player in ("ada", "bob"):
            cluster.require_replies([learner], ("ATLEAST", f"badges:{player}-{LARGE_COUNT - 1}", 1), 1)
        counts = post_members("cy", SMALL_COUNT, [])
    return Verdict(set(counts) == {"OK"}, f"the third request gets {dict(counts)}, expected only OK")


run_checks(check_batch)

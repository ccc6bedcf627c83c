"""In a region cut, a Rust session does not get the token of the other side from an update that shared its request.

Steps: a client with default options lists the replicas of eu, and then those of us. Cut the regions apart. No replica fails.
10 new sessions each record a win with a single call. Among these calls, one session that has written in us since the cut records
the win that finishes its key in a race. eu refuses that one, and us accepts it. Each of the 10 sessions then asks for its own win.
CONTROL=1 sends the call of the session from us 1 s before the others.
The script needs target/release/examples/conformance_driver.
Promises: G14, C20 and README.md#guarantees ("Updates and threshold answers continue in a partition").
Expected: the 10 thresholds are answered during the cut.

Tags: hang
"""

import json
import time
from typing import Any

from clients_support import RustClient
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks

SCHEMA = """
[keyspaces.wins]
type = "tally(100)"
triggers.race = { at_least = 2, first = 1000, groups = ["payer"] }
"""
KEYS = [f"wins:{index}" for index in range(10)]


def build_win(key: str, amount: int = 1) -> dict[str, Any]:
    return {"command": "tally", "key": key, "event_id": "match-1", "amount": amount}


def read_responses(client: RustClient, count: int) -> dict[int, dict[str, Any]]:
    responses = [json.loads(client.process.stdout.readline()) for _ in range(count)]
    return {response["id"]: response for response in responses}


def check_local_sessions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    for name in cluster.replicas:
        retry_update(cluster, name, "TALLY", f"wins:{name}", "match-1")
    with RustClient(cluster, EU_NAMES + US_NAMES) as client:
        require_equal(client.run_steps(build_win("wins:ada")), ["ok"], "the win before the cut")
        cluster.run_action("partition", "eu", "us")
        time.sleep(3)
        _, remote_token = cluster.execute_command("us-1", "TALLY", "wins:eve", "match-1", "AFTER", "new")
        if IS_CONTROL:
            client.start_steps(remote_token, build_win("wins:bob", 2))
            time.sleep(1)
        request_ids = [client.start_steps("new", build_win(key)) for key in KEYS[:5]]
        if not IS_CONTROL:
            client.start_steps(remote_token, build_win("wins:bob", 2))
        request_ids += [client.start_steps("new", build_win(key)) for key in KEYS[5:]]
        responses = read_responses(client, len(KEYS) + 1)
        require_equal([entry["results"] for entry in responses.values()], [["ok"]] * len(responses), "the wins")
        for key, request_id in zip(KEYS, request_ids, strict=True):
            client.start_steps(responses[request_id]["session"], {"command": "atleast", "key": key, "threshold": 1})
        results = [response["results"][0] for response in read_responses(client, len(KEYS)).values()]
    failures = [result for result in results if result != "yes"]
    return Verdict(not failures, f"{len(failures)} of {len(KEYS)} thresholds fail, expected 0: {failures[:1]}")


run_checks(check_local_sessions)

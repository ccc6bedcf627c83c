"""The positions of a race follow the order of a request that its origin divides into batches.

Steps, without any fault: `kills` is a counter race. One HTTP request to eu-1 has 33,000 increments. The first 20 finish
keys and alternate between a writer of eu-2 and one of eu-1. The last one finishes another key with the writer of eu-1.
With CONTROL=1, the request has 1,000 increments, and is not divided.
Promises: Q18, Q21. Expected: the positions follow the order of the request.

Tags: wrong
"""

import json

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

UPDATE_COUNT = 1000 if IS_CONTROL else 33_000
EARLY_FINISHER_COUNT = 20
SCHEMA = """
[keyspaces.shots]
type = "counter"
[keyspaces.kills]
type = "counter"
triggers.race = { at_least = 100, first = 100, groups = ["payer"] }
"""


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    remote, local = (cluster.execute_command(name, "WRITER") for name in ("eu-2", "eu-1"))
    for writer in (remote, local):
        cluster.require_replies(["eu-1"], ("INCRBY", "shots:ada", 1, "DOT", writer, UPDATE_COUNT + 1), "OK")
    finishers = [*range(EARLY_FINISHER_COUNT), UPDATE_COUNT - 1]
    updates = [
        {
            "command": "incrby",
            "key": f"kills:{index}",
            "amount": 100 if index in finishers else 1,
            "writer_id": remote if index < EARLY_FINISHER_COUNT and index % 2 == 0 else local,
            "sequence": index + 1,
        }
        for index in range(UPDATE_COUNT)
    ]
    results = json.loads(cluster.send_http_request("eu-1", "/v1/updates", {"updates": updates}))["results"]
    require_equal({results[index]["status"] for index in finishers}, {"acknowledged"}, "the status of the finishers")
    wait_until(lambda: len(read_events(cluster, "eu-1", "race", "payer")) == len(finishers), 20)
    events = sorted(read_events(cluster, "eu-1", "race", "payer"), key=lambda event: event[2])
    winners = [int(key.removeprefix("kills:")) for key, _, _ in events]
    return Verdict(winners == finishers, f"the winners are {winners}, expected ascending indexes")


run_checks(check_race_order)

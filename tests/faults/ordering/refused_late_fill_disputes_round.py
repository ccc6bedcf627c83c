"""A library's retry lets no `Fill` pass the last `Fill` of its round, even if the batch has a late update of another key.

Steps: connect a Python client with default options to eu-1 and us-1, and cut the regions apart. Seal a leaderboard, and
fill 63 slots of a round. Submit one batch: the last result, another value for slot 5, and a score for the leaderboard.
Heal.
CONTROL=1 leaves the score out.
Promise: C8, Q21 and docs/python-client.md#batches ("in order for each key").
Expected: the second `Fill` is not acknowledged, and the final value has only the first 64 results.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, import_client, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nrounds = { type = "slots(64)" }\nboard = { type = "map(max)", sealable = true }\n'
KEY = "rounds:1"
RESULTS = [f"winner-{index}" for index in range(64)]


def check_batch_order(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu,us", schema=SCHEMA)
    for name in ("eu-1", "us-1"):
        cluster.require_replies([name], ("FILL", f"rounds:{name}", 0, "ada"), "OK")
    fills = [latchdb.Fill(KEY, index, value) for index, value in enumerate(RESULTS)]
    batch = [fills.pop(), latchdb.Fill(KEY, 5, "eve")]
    if not IS_CONTROL:
        batch.append(latchdb.Max("board:1", 900, at="ada"))
    failures = {}
    with latchdb.Client([cluster.get_address("eu-1"), cluster.get_address("us-1")]) as client:
        cluster.run_action("partition", "eu", "us")
        client.submit_updates([latchdb.Seal("board:1"), *fills])
        try:
            client.submit_updates(batch)
        except latchdb.BatchError as error:
            failures = {index: type(failure).__name__ for index, failure in error.failures.items()}
    require_equal(failures.get(0), None, "the error of the last result")
    cluster.run_action("heal")
    value = cluster.execute_command("eu-1", "FINAL", KEY, "WAIT", 30_000)
    require_equal(value is None, False, f"a pending {KEY} 30 s after the heal")
    return Verdict(value == RESULTS, f"failed items {failures}; FINAL {KEY} is {value!r:.40}, expected the 64 results")


run_checks(check_batch_order)

"""A late `Fill` in a later request of one Python call is not retried at another replica.

Steps: connect a Python client with default options to eu-1 and us-1, and cut the regions apart. In one call, fill both
slots of a round, update 8,190 other keys, and then write another value to slot 1, in the call's second request. Heal.
CONTROL=1 updates 8,189 other keys, so that the call is one request.
Promise: Q21 and docs/python-client.md#batches ("any number of items", "in order for each key", "is not retried").
Expected: the last update is `SEALED` or unknown, and the final value has only the first two.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, import_client, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)" }\nbest = { type = "max" }\n'
KEY = "rounds:1"


def check_batch_order(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu,us", schema=SCHEMA)
    for name in ("eu-1", "us-1"):
        cluster.require_replies([name], ("FILL", f"rounds:{name}", 0, "ada"), "OK")
    padding = [latchdb.Max(f"best:{index}", 1) for index in range(8189 if IS_CONTROL else 8190)]
    batch = [latchdb.Fill(KEY, 0, "ada"), latchdb.Fill(KEY, 1, "bob"), *padding, latchdb.Fill(KEY, 1, "eve")]
    failures = {}
    with latchdb.Client([cluster.get_address("eu-1"), cluster.get_address("us-1")]) as client:
        cluster.run_action("partition", "eu", "us")
        try:
            client.submit_updates(batch)
        except latchdb.BatchError as error:
            failures = {index: type(failure).__name__ for index, failure in error.failures.items()}
    require_equal(failures.keys() - {len(batch) - 1}, set(), "failed items other than the last")
    cluster.run_action("heal")
    value = cluster.execute_command("eu-1", "FINAL", KEY, "WAIT", 30_000)
    require_equal(value is None, False, f"a pending {KEY} 30 s after the heal")
    expected = ["ada", "bob"]
    return Verdict(value == expected, f"failed items {failures}; FINAL {KEY} is {value!r}, expected {expected!r}")


run_checks(check_batch_order)

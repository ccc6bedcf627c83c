"""A library's retry lets no `Fill` pass the `Seal` that closes its `requires_seal` round earlier in the same call.

Steps: connect a Python client with default options to eu-1 and us-1, and cut the regions apart. Fill the 64 slots of a
round in one call. In a second call, submit `[Seal, Fill(5, "eve")]`. Heal.
CONTROL=1 submits all updates in one call, for which the client keeps the order.
Promise: C8, Q21 and docs/python-client.md#batches ("in order for each key").
Expected: the last update is `SEALED` or unknown, and the final value has only the first 64 results.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, import_client, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nrounds = { type = "slots(64)", requires_seal = true }\n'
KEY = "rounds:1"
RESULTS = [f"winner-{index}" for index in range(64)]


def check_batch_order(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu,us", schema=SCHEMA)
    for name in ("eu-1", "us-1"):
        cluster.require_replies([name], ("FILL", f"rounds:{name}", 0, "ada"), "OK")
    fills = [latchdb.Fill(KEY, index, value) for index, value in enumerate(RESULTS)]
    batch = [latchdb.Seal(KEY), latchdb.Fill(KEY, 5, "eve")]
    failures = {}
    with latchdb.Client([cluster.get_address("eu-1"), cluster.get_address("us-1")]) as client:
        cluster.run_action("partition", "eu", "us")
        if IS_CONTROL:
            batch = fills + batch
        else:
            client.submit_updates(fills)
        try:
            client.submit_updates(batch)
        except latchdb.BatchError as error:
            failures = {index: type(failure).__name__ for index, failure in error.failures.items()}
    require_equal(failures.keys() - {len(batch) - 1}, set(), "failed items other than the last")
    cluster.run_action("heal")
    value = cluster.execute_command("eu-1", "FINAL", KEY, "WAIT", 30_000)
    require_equal(value is None, False, f"a pending {KEY} 30 s after the heal")
    return Verdict(value == RESULTS, f"failed items {failures}; FINAL {KEY} is {value!r:.40}, expected the 64 results")


run_checks(check_batch_order)

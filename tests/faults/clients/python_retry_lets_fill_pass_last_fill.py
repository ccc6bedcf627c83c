"""A retry of the Python client lets no `Fill` pass the `Fill` that closes its round earlier in the same call.

Steps: connect a client with default options to eu-1 and us-1, and cut the regions apart. Submit one batch that fills
both slots of a round, and then writes another value to slot 1. Heal.
CONTROL=1 submits `[Max(1), Seal, Max(2)]` in the same partition, for which the client keeps the order.
Promise: C8, Q21 and docs/python-client.md#batches ("in order for each key").
Expected: the last update is `SEALED` or unknown, and the final value has only the first two.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, import_client, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)" }\nbest = { type = "max", sealable = true }\n'


def check_batch_order(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu,us", schema=SCHEMA)
    if IS_CONTROL:
        key, expected = "best:1", 1
        batch = [latchdb.Max(key, 1), latchdb.Seal(key), latchdb.Max(key, 2)]
    else:
        key, expected = "rounds:1", ["ada", "bob"]
        batch = [latchdb.Fill(key, 0, "ada"), latchdb.Fill(key, 1, "bob"), latchdb.Fill(key, 1, "eve")]
    for name in ("eu-1", "us-1"):
        cluster.require_replies([name], ("MAX", f"best:{name}", 1), "OK")
    failures = {}
    with latchdb.Client([cluster.get_address("eu-1"), cluster.get_address("us-1")]) as client:
        cluster.run_action("partition", "eu", "us")
        try:
            client.submit_updates(batch)
        except latchdb.BatchError as error:
            failures = {index: type(failure).__name__ for index, failure in error.failures.items()}
    if failures.keys() - {2}:
        raise RuntimeError(f"expected an acknowledgement of the first two updates, got {failures}")
    cluster.run_action("heal")
    value = cluster.execute_command("eu-1", "FINAL", key, "WAIT", 30_000)
    if value is None:
        raise RuntimeError(f"{key} is not final 30 s after the heal")
    return Verdict(value == expected, f"failed items {failures}; FINAL {key} is {value!r}, expected {expected!r}")


run_checks(check_batch_order)

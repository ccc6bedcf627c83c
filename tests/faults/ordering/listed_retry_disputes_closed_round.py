"""The documented recipe `submit_updates(error.list_retries())` lets no `Fill` pass the `Fill` that closes its round.

Steps: connect a Python client with default options to eu-1 and us-1, and cut the regions apart. In one call, fill both
slots of a round, and then write another value to slot 1. Submit the result of `list_retries`. Heal.
CONTROL=1 submits the retries after the heal, once the round is final.
Promise: C8, Q21 and docs/python-client.md#batches ("in order for each key", and its example).
Expected: the last update is `SEALED` or unknown, and the final value has only the first two.

Tags: wrong
"""

import os
from contextlib import suppress

from harness import Cluster, Verdict, import_client, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)" }\n'
KEY = "rounds:1"


def check_batch_order(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu,us", schema=SCHEMA)
    for name in ("eu-1", "us-1"):
        cluster.require_replies([name], ("FILL", f"rounds:{name}", 0, "ada"), "OK")
    batch = [latchdb.Fill(KEY, 0, "ada"), latchdb.Fill(KEY, 1, "bob"), latchdb.Fill(KEY, 1, "eve")]
    failures, retries = {}, []
    with latchdb.Client([cluster.get_address("eu-1"), cluster.get_address("us-1")]) as client:
        cluster.run_action("partition", "eu", "us")
        try:
            client.submit_updates(batch)
        except latchdb.BatchError as error:
            failures = {index: type(failure).__name__ for index, failure in error.failures.items()}
            retries = error.list_retries()
        require_equal(failures.keys() - {len(batch) - 1}, set(), "failed items other than the last")
        if IS_CONTROL:
            cluster.run_action("heal")
            cluster.require_replies(["eu-1", "us-1"], ("FINAL", KEY), ["ada", "bob"])
        with suppress(latchdb.BatchError):
            client.submit_updates(retries)
    cluster.run_action("heal")
    value = cluster.execute_command("eu-1", "FINAL", KEY, "WAIT", 30_000)
    require_equal(value is None, False, f"a pending {KEY} 30 s after the heal")
    expected = ["ada", "bob"]
    return Verdict(value == expected, f"failed items {failures}; FINAL {KEY} is {value!r}, expected {expected!r}")


run_checks(check_batch_order)

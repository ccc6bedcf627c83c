"""A late `Fill` in a later request of one Python call does not go to another region when a demotion ends.

Steps: connect a Python client with default options to eu-1 and us-1, and cut the regions apart. No replica fails. A
`Fill` of a closed round times out at eu-1, so the client prefers us-1 for 30 s. After 28 s, one call fills both slots
of a round, has an update that waits for 3.5 s, and writes another value to slot 1 in its second request. Heal.
CONTROL=1 makes that call at once, so that both requests are within the demotion.
Promise: Q21, C8 and docs/python-client.md#batches ("any number of items", "in order for each key").
Expected: the last update is not acknowledged, and the final value has only the first two.

Tags: wrong
"""

import os
import time
from contextlib import suppress

from harness import Cluster, Verdict, import_client, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)" }\nbest = { type = "max" }\n'
KEY = "rounds:1"


def check_batch_order(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu,us", schema=SCHEMA)
    for name in ("eu-1", "us-1"):
        cluster.require_replies([name], ("FILL", f"rounds:{name}", 0, "ada"), "OK")

    def build_fills(key: str) -> list[object]:
        return [latchdb.Fill(key, 0, "ada"), latchdb.Fill(key, 1, "bob"), latchdb.Fill(key, 1, "eve")]

    *closing_fills, late_fill = build_fills(KEY)
    padding = [latchdb.Max(f"best:{index}", 1) for index in range(8187)]
    batch = [*closing_fills, *build_fills("rounds:slow"), *padding, late_fill]
    failures = {}
    with latchdb.Client([cluster.get_address("eu-1"), cluster.get_address("us-1")]) as client:
        cluster.run_action("partition", "eu", "us")
        earlier_fills = build_fills("rounds:earlier")
        client.submit_updates(earlier_fills[:2])
        with suppress(latchdb.BatchError):
            client.submit_updates(earlier_fills[2:])
        time.sleep(0 if IS_CONTROL else 28)
        try:
            client.submit_updates(batch)
        except latchdb.BatchError as error:
            failures = {index: type(failure).__name__ for index, failure in error.failures.items()}
    require_equal(failures.keys() - {4, len(batch) - 1}, set(), "failed items other than the late fills")
    cluster.run_action("heal")
    value = cluster.execute_command("eu-1", "FINAL", KEY, "WAIT", 30_000)
    require_equal(value is None, False, f"a pending {KEY} 30 s after the heal")
    expected = ["ada", "bob"]
    return Verdict(value == expected, f"failed items {failures}; FINAL {KEY} is {value!r}, expected {expected!r}")


run_checks(check_batch_order)

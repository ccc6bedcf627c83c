"""An increment overtakes the `Seal` before it in one call of the Python client, and both are acknowledged.

Steps: the link between eu-1 and eu-2 is broken, so eu-1 often refuses sealable updates. Clients that prefer eu-1
submit `[Seal, Increment]` for new keys, with dots of a writer of eu-3. With CONTROL=1, no link is broken.
Promise: docs/python-client.md#batches (updates succeed or fail in order for each key), and Q21.
Expected: every increment fails, and every key is final at 0.

Tags: wrong
"""

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import EU_NAMES, Cluster, Verdict, import_client, require_equal, run_checks

latchdb = import_client()
THREAD_COUNT = 8
SCHEMA = """
[keyspaces]
shots = { type = "counter", sealable = true }
rounds = { type = "slots(1)" }
"""


def fill_rounds(cluster: Cluster, name: str, deadline: float) -> None:
    while (now := time.monotonic()) < deadline:
        cluster.execute_command(name, "FILL", f"rounds:{name}-{now}", 0, "ada")
        time.sleep(0.01)


def check_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    time.sleep(2)
    writer = latchdb.Writer(int(cluster.execute_command("eu-3", "WRITER")), "eu")
    if os.environ.get("CONTROL") != "1":
        cluster.run_action("partition", "eu-1", "eu-2")
    deadline, sequences, counted_keys = time.monotonic() + 30, itertools.count(1), []
    for name in EU_NAMES:
        threading.Thread(target=fill_rounds, args=(cluster, name, deadline), daemon=True).start()

    def submit_batches(_: int) -> None:
        while time.monotonic() < deadline and len(counted_keys) < 3:
            sequence = next(sequences)
            key, dot = f"shots:{sequence}", latchdb.Dot(writer, sequence)
            with latchdb.Client([cluster.get_address(name) for name in ("eu-1", "eu-3")]) as client:
                try:
                    client.submit_updates([latchdb.Seal(key), latchdb.Increment(key, dot=dot)])
                    counted_keys.append(key)
                except latchdb.BatchError:
                    time.sleep(0.05)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(submit_batches, range(THREAD_COUNT)))
    call_count = next(sequences) - 1
    values = [cluster.execute_command("eu-3", "FINAL", key, "WAIT", 5000) for key in counted_keys]
    require_equal(values, [1] * len(counted_keys), "final values")
    summary = f"{len(counted_keys)} of {call_count} increments after a Seal have counted, expected 0: {counted_keys}"
    return Verdict(not counted_keys, summary)


run_checks(check_order)

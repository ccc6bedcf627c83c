"""K48: a failover of the Python client lets no `Seal` overtake an earlier update of the same call.

Steps: connect a client to eu-1, eu-2 and us-1, and increment once, so that it has a writer of region eu. Pause eu-1 and
eu-2 for 6 s. Meanwhile call `submit_updates([Increment(key, 5), Seal(key)])`.
Control: no replica is paused.
Promise: C8 and Q21: a key's updates apply in request order, and no update passes a `SEAL`.
Expected: if the key becomes final, its value is 6.

Tags: wrong
"""

import threading

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, run_checks

SCHEMA = '[keyspaces]\nscore = { type = "counter", sealable = true }\n'


def check_batch_order(cluster: Cluster) -> Verdict:
    latchdb = import_client()
    cluster.start_regions("eu,us", schema=SCHEMA)
    failures: dict[int, str] = {}
    timer = threading.Timer(6, cluster.run_action, ("resume", "eu-1", "eu-2"))
    with latchdb.Client([cluster.get_address(name) for name in ("eu-1", "eu-2", "us-1")]) as client:
        client.increment_counter("score:ada", 1)
        if not IS_CONTROL:
            cluster.run_action("pause", "eu-1", "eu-2")
            timer.start()
        try:
            client.submit_updates([latchdb.Increment("score:ada", 5), latchdb.Seal("score:ada")])
        except latchdb.BatchError as error:
            failures = {index: type(failure).__name__ for index, failure in error.failures.items()}
    if not IS_CONTROL:
        timer.join()
    value = cluster.execute_command("us-1", "FINAL", "score:ada", "WAIT", 10_000)
    return Verdict(value in (6, None), f"failed items {failures}; FINAL score:ada is {value!r}, expected 6")


run_checks(check_batch_order)

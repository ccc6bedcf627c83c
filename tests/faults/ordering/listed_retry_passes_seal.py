"""The caller's retry of an update does not pass the acknowledged `Seal` that preceded it in its batch.

Steps: cut the regions apart. A Python client of eu-1 and us-1 submits `[Max(1), Seal, Max(2)]`. The first two are
acknowledged, and the third is unknown, because the key cannot become final. Kill eu-1, submit `list_retries()` as
the manual says, and heal. The second check kills nothing: a client of us-1 submits the pickled retries.
CONTROL=1 submits the retries at eu-1, which keeps running.
Promise: C8, Q21 and docs/python-client.md#batches ("in order for each key").
Expected: the third update is `SEALED` or unknown, and the final value is 1.

Tags: wrong
"""

import os
import pickle
from functools import partial

from harness import Cluster, Verdict, import_client, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nbest = { type = "max", sealable = true }\n'
latchdb = import_client()


def submit_batch(client: latchdb.Client, batch: list) -> latchdb.BatchError | None:
    try:
        client.submit_updates(batch)
    except latchdb.BatchError as error:
        return error
    return None


def check_retry_order(cluster: Cluster, is_pickled: bool) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    for name in ("eu-1", "us-1"):
        cluster.require_replies([name], ("MAX", f"best:{name}", 1), "OK")
    addresses = [cluster.get_address("eu-1"), cluster.get_address("us-1")]
    with latchdb.Client(addresses) as client, latchdb.Client(addresses[::-1]) as other_client:
        cluster.run_action("partition", "eu", "us")
        error = submit_batch(client, [latchdb.Max("best:ada", 1), latchdb.Seal("best:ada"), latchdb.Max("best:ada", 2)])
        require_equal(error and {index: item.code for index, item in error.failures.items()}, {2: "UNKNOWN"}, "errors")
        require_equal(cluster.execute_command("eu-2", "ATLEAST", "best:ada", 1, "WAIT", 5000), 1, "value at eu-2")
        if is_pickled and not IS_CONTROL:
            error = submit_batch(other_client, pickle.loads(pickle.dumps(error.list_retries())))
        else:
            if not IS_CONTROL:
                cluster.kill_replicas("eu-1")
            error = submit_batch(client, error.list_retries())
    cluster.run_action("heal")
    value = cluster.execute_command("us-1", "FINAL", "best:ada", "WAIT", 30_000)
    require_equal(value in (1, 2), True, f"finality of best:ada, which reads {value!r}")
    outcome = error.failures[0].code if error else "acknowledged"
    return Verdict(value == 1, f"the retry of Max(2) is {outcome}; FINAL best:ada is {value}, expected 1")


run_checks(partial(check_retry_order, is_pickled=False), partial(check_retry_order, is_pickled=True))

"""A library's retry lets no `Fill` pass the `Fill` that closes its round, also if a learner's forward is delayed by 0.5 s.

Steps: start two regions of seven, and cut them apart. Connect Python clients with default options to the learner of eu and to
us-1. Each fills slot 0 of its round. Pause the learner's origin for 0.5 s, which is too short for a failover. Meanwhile, each
client submits one batch: fill slot 1, which closes the round, and write another value to slot 1. Heal.
CONTROL=1 leaves the pause out.
Promises: C19, C8, Q21.
Expected: the last update is `SEALED` or unknown, and each final value has only the first two.

Tags: wrong
"""

import time
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, require_equal, run_checks
from overload_support import list_origins, start_regions_with_learner

latchdb = import_client()
SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)" }\n'
KEYS = [f"rounds:{index}" for index in range(8)]
PAUSE_SECONDS = 0.5


def submit_batch(client: latchdb.Client, key: str) -> dict[int, str]:
    """Returns the error messages by index."""
    try:
        client.submit_updates([latchdb.Fill(key, 1, "bob"), latchdb.Fill(key, 1, "eve")])
    except latchdb.BatchError as error:
        return {offset: str(failure)[:60] for offset, failure in error.failures.items()}
    finally:
        client.close()
    return {}


def check_batch_order(cluster: Cluster) -> Verdict:
    learner = start_regions_with_learner(cluster, "eu,us", schema=SCHEMA)
    for name in (learner, "us-1"):
        cluster.require_replies([name], ("FILL", f"rounds:{name}", 0, "ada"), "OK")
    cluster.run_action("partition", "eu", "us")
    clients = [latchdb.Client([cluster.get_address(learner), cluster.get_address("us-1")]) for _ in KEYS]
    for client, key in zip(clients, KEYS, strict=True):
        client.submit_updates([latchdb.Fill(key, 0, "ada")])
    origin = list_origins(cluster, learner)[0]
    with ThreadPoolExecutor(len(KEYS)) as executor:
        if not IS_CONTROL:
            cluster.run_action("pause", origin)
        results = executor.map(submit_batch, clients, KEYS)
        time.sleep(PAUSE_SECONDS)
        if not IS_CONTROL:
            cluster.run_action("resume", origin)
        failures = list(results)
    closed_keys = [
        key
        for key in KEYS
        if [cluster.execute_command(origin, query, key) for query in ("FILLED", "DISPUTED")] == [[0, 1], []]
    ]
    require_equal(bool(closed_keys), True, "a round that is closed without a dispute in eu")
    cluster.run_action("heal")
    values = {key: cluster.execute_command(learner, "FINAL", key, "WAIT", 30_000) for key in closed_keys}
    require_equal(None in values.values(), False, "a pending round 30 s after the heal")
    wrong_rounds = [(value, failures[KEYS.index(key)]) for key, value in values.items() if value != ["ada", "bob"]]
    return Verdict(
        not wrong_rounds,
        f"{len(wrong_rounds)} of {len(values)} rounds are wrong (FINAL, failed items): {wrong_rounds[:2]}",
    )


run_checks(check_batch_order)

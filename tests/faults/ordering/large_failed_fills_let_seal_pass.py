"""A connection remembers three failed updates, also if they are large.

Steps: three rounds with `requires_seal` each have a result. Cut their home region off, and pipeline a contradicting result of
50 kB for each, which fails. Heal. 6 s later, write another key on that connection, and send the three `SEAL`s there. Then retry
the results and the `SEAL`s. CONTROL=1 uses results of 50 bytes.
Promise: Q35; docs/commands.md#pipelines ("A connection remembers about 600 failed updates").
Expected: every round ends in `CONFLICT`.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, retry_update
from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error

SCHEMA = 'keyspaces.rounds = { type = "slots(1)", requires_seal = true, home_region = "us" }'
KEYS = [f"rounds:{index}" for index in range(3)]
FILLS = [("FILL", key, 0, "b" * (50 if IS_CONTROL else 50_000)) for key in KEYS]


def check_rounds(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    for key in KEYS:
        retry_update(cluster, "eu-1", "FILL", key, 0, "ada")
    connection = cluster.open_session("eu-1")
    cluster.run_action("partition", "eu", "us")
    time.sleep(5)
    errors = connection.execute_pipeline(FILLS)
    require_equal(errors, [Error("WRONGREGION")] * len(KEYS), "the contradicting results")
    cluster.run_action("heal")
    retry_update(cluster, "eu-1", "FILL", "rounds:other", 0, "ada")
    time.sleep(6)
    require_equal(connection.execute_command("FILL", "rounds:other", 0, "ada"), "OK", "the update of another key")
    seal_replies = connection.execute_pipeline([("SEAL", key) for key in KEYS])
    connection.execute_pipeline(FILLS)
    for key in KEYS:
        retry_update(cluster, "eu-1", "SEAL", key)
    values = [cluster.execute_command("eu-1", "FINAL", key, "WAIT", 20_000) for key in KEYS]
    return Verdict(values == [Error("CONFLICT")] * len(KEYS), f"the SEALs get {seal_replies}; FINAL is {values}")


run_checks(check_rounds)

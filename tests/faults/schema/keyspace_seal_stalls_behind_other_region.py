"""K19: `schema seal` completes while two replicas reach only another region, which reaches every member.

Steps: with six replicas in each of eu and us, cut eu-5 and eu-6 off from the rest of eu, but not from us. Run `schema
seal` at us-1.
Control: no partition.
Promise: Q19, G7. Every member runs, and answers the replica that has the request.
Expected: the seal completes within 40 s.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, partition_network
from harness import US_NAMES, Cluster, Verdict, run_checks

SCHEMA = '[keyspaces]\nwins = { type = "tally" }\n'


def check_seal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA, replica_count=6)
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match"))
    if not IS_CONTROL:
        partition_network(cluster, ["eu-5", "eu-6"], ["eu-1", "eu-2", "eu-3", "eu-4"])
    time.sleep(5)
    is_sealed, output = cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", 40, at=US_NAMES[0])
    reply = cluster.execute_command("eu-1", "TALLY", "wins:ada", "late")
    return Verdict(
        is_sealed,
        f"schema seal succeeds: {is_sealed}, expected True; an update gets {reply!r}; {output.splitlines()[-1]}",
    )


run_checks(check_seal)

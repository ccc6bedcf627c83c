"""K27: a region that restarts without the last updates of an unreachable region refuses rounds without a home region.

Steps: seal a round at us-1. Cut region us off, kill eu, delete its `remote-N` files, and start it. Send a `FILL` of a
new round to eu for 10 s. CONTROL=1 keeps the files.
Promise: G14: updates continue while a region is cut off.
Expected: some replica of eu acknowledges the `FILL`.
Cause: eu has announced a watermark past batches of us that it has forgotten, and that may have closed any key.

Tags: hang
"""

from fault_steps import query_replicas
from forgotten_entries import restart_without_remote_entries
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until

UPDATE = ("FILL", "rounds:late", 0, "bob")


def check_fill(cluster: Cluster) -> Verdict:
    restart_without_remote_entries(cluster)
    holds = wait_until(lambda: "OK" in query_replicas(cluster, EU_NAMES, *UPDATE).values(), 10)
    return Verdict(holds, f"FILL gets {query_replicas(cluster, EU_NAMES, *UPDATE)}, expected 'OK' within 10 s")


run_checks(check_fill)

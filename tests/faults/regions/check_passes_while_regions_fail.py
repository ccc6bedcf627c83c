"""`latchdb check` records a valid history on a cluster with spanning members, whose regions fail whole.

Steps: while it records, split four regions into two pairs, flap one, and block the outbound messages of another while a spanning member restarts.
CONTROL=1 injects no fault.
Promise: D8, and G1 to G6.
Expected: its schema has keyspaces of both kinds, and the check passes.

Tags: wrong
"""

import time
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL, restart_after_kill
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, flap_region, start_spanning_cluster

RECORD_COMMAND = ("check", "record", "--cluster=cluster/cluster.json", "--output=history.jsonl", "--session-count=8")


def check_history(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, "eu,us,ap,sa")
    with ThreadPoolExecutor() as executor:
        recording = executor.submit(cluster.try_latchdb, *RECORD_COMMAND, "--duration-seconds=16", "--pause-ms=30")
        has_schema = wait_until(lambda: "check_wins" in cluster.run_latchdb("schema", "show", at="sa-1"), 20)
        require_equal(has_schema, True, "the recorder's schema")
        time.sleep(1.5)
        if not IS_CONTROL:
            cut_off_regions(cluster, "eu", "us")
            time.sleep(3)
            with flap_region(cluster, "sa", 1, 0.5):
                time.sleep(4)
            cut_off_regions(cluster, "us", direction="outbound")
            restart_after_kill(cluster, "eu-spanning")
            time.sleep(3)
            cluster.run_action("heal")
    has_passed, output = recording.result()
    tables = [
        table for table in cluster.run_latchdb("schema", "show", at="eu-1").split("[keyspaces.") if "check_" in table
    ]
    for value in ("region", "failure_group"):
        require_equal(any(f'survives = "{value}"' in table for table in tables), True, f"a keyspace with {value}")
    return Verdict(has_passed, output[-300:])


run_checks(check_history)

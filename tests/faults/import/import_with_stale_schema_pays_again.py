"""`import --acknowledge-events` covers a trigger that was added before it, also at a replica that has not learned of that.

Steps: (a) cut off the region ap of a cluster with spanning members, or (b) two replicas of a region of six. On the other side,
add the trigger `prize` to the empty keyspace `wins`. Then import 100 players with 130 wins each on the cut-off side, with
`--acknowledge-events`. Heal the partition, and repeat the import if it has failed.
Promise: O20. Expected: the payer receives no event.
With CONTROL=1, the trigger is added before the partition.

Tags: wrong
"""

import time
from collections.abc import Callable

from fault_steps import IS_CONTROL, MAJORITY_NAMES, PAIR_NAMES, isolate_pair, read_events
from harness import Cluster, Verdict, run_checks
from region_outages import cut_off_regions, start_spanning_cluster

PLAYER_COUNT = 100
SCHEMA = '[keyspaces.wins]\ntype = "tally"\nmax_amount = 1\n'
TRIGGER = 'triggers.prize = { at_least = 100, groups = ["payer"] }\n'


def check_import(cluster: Cluster, schema_name: str, import_name: str, start_partition: Callable[[], None]) -> Verdict:
    schema_arguments = ("schema", "apply", cluster.write_file("new.toml", SCHEMA + TRIGGER), "--backfill")
    if IS_CONTROL:
        cluster.run_latchdb(*schema_arguments, at=schema_name)
        time.sleep(1)
    start_partition()
    time.sleep(4)
    cluster.run_latchdb(*schema_arguments, at=schema_name)
    rows = "".join(f"wins:player-{index},130\n" for index in range(PLAYER_COUNT))
    path = cluster.write_file("wins.csv", f"key,value\n{rows}")
    arguments = ("import", path, "--event-id", "baseline", "--acknowledge-events")
    has_succeeded, _ = cluster.try_latchdb(*arguments, "--timeout-seconds", 5, at=import_name)
    cluster.run_action("heal")
    if not has_succeeded:
        cluster.run_latchdb(*arguments, at=schema_name)
    cluster.require_replies([schema_name], ("ATLEAST", f"wins:player-{PLAYER_COUNT - 1}", 100), 1)
    event_count = len(read_events(cluster, schema_name, "prize", "payer", wait_ms=2000))
    return Verdict(
        event_count == 0,
        f"the import at {import_name} {'succeeded' if has_succeeded else 'failed'}, and the payer received "
        f"{event_count} events of {PLAYER_COUNT} imported players, expected 0",
    )


def check_dark_region(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, schema=SCHEMA)
    return check_import(cluster, "eu-1", "ap-1", lambda: cut_off_regions(cluster, "ap"))


def check_minority(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA, replica_count=6)
    return check_import(cluster, MAJORITY_NAMES[0], PAIR_NAMES[0], lambda: isolate_pair(cluster))


run_checks(check_dark_region, check_minority)

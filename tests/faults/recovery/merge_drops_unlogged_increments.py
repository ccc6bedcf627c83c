"""A merge of two survivors' states keeps the increments of both, although no log has them.

Steps: split a region of six. No cache keeps a batch. One side adds 5 to a counter, and the other 3. On each side, two
replicas log that batch, and the third only applies it. Those four disks are lost, and the partition heals.
Control: no disk is lost.
Promises: B11, G1.
Expected: the counter is 8 at every replica.
Cause: columns of 5 and 3 can stem from a common 0 or a common 3, so the merge takes the greater.

Tags: double
"""

import time

from fault_steps import (
    IS_CONTROL,
    SIX_NAMES,
    create_writer,
    heal_without_bytes_in_flight,
    partition_network,
    retry_update,
)
from harness import Cluster, Verdict, run_checks

SCHEMA = 'keyspaces.hits = { type = "counter", progress_cap = 100 }\n'
# The last replica of each side survives.
SIDES = (("eu-1", "eu-2", "eu-3"), ("eu-4", "eu-5", "eu-6"))
AMOUNTS = (5, 3)
LOST_NAMES = [name for side in SIDES for name in side[:2]]


def check_counter(cluster: Cluster) -> Verdict:
    options = ("--set", "settings.replication.cache_bytes_per_region=0")
    cluster.start_regions("eu", *options, schema=SCHEMA, replica_count=6)
    partition_network(cluster, *SIDES)
    time.sleep(4)
    for side, amount in zip(SIDES, AMOUNTS, strict=True):
        retry_update(cluster, side[0], "INCRBY", "hits:ada", amount, "DOT", create_writer(cluster, side[0]), 1)
        cluster.require_replies(side, ("ATLEAST", "hits:ada", amount), 1)
    cluster.kill_replicas(*LOST_NAMES)
    if not IS_CONTROL:
        cluster.delete_data(*LOST_NAMES)
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*LOST_NAMES)
    return cluster.check_replies(SIX_NAMES, ("PROGRESS", "hits:ada"), sum(AMOUNTS))


run_checks(check_counter)

"""A merge of two survivors' states keeps every increment that one of their logs has.

Steps: split a region of six. No cache keeps a batch. On each side, two replicas write while the third is their second
mirror. Each of the two then acknowledges an increment while the other is paused, so the third logs it. Those four disks are
lost, and the partition heals. Each survivor lacks a batch that no log has, so their states are merged.
Control: no disk is lost.
Promises: B11, G1.
Expected: the counter is 4 at every replica.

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

SCHEMA = 'keyspaces.best.type = "max"\nkeyspaces.hits = { type = "counter", progress_cap = 100 }\n'
# The last replica of each side survives.
SIDES = (("eu-1", "eu-2", "eu-3"), ("eu-4", "eu-6", "eu-5"))
LOST_NAMES = [name for side in SIDES for name in side[:2]]


def check_counter(cluster: Cluster) -> Verdict:
    options = ("--set", "settings.replication.cache_bytes_per_region=0")
    cluster.start_regions("eu", *options, schema=SCHEMA, replica_count=6)
    partition_network(cluster, *SIDES)
    time.sleep(4)
    writers = {name: create_writer(cluster, name) for name in LOST_NAMES}
    for name in LOST_NAMES:
        retry_update(cluster, name, "MAX", f"best:{name}", 1)
    for first, second, _ in SIDES:
        for name, paused_name in ((first, second), (second, first)):
            cluster.run_action("pause", paused_name)
            retry_update(cluster, name, "INCRBY", "hits:ada", 1, "DOT", writers[name], 1)
            cluster.run_action("resume", paused_name)
            cluster.require_replies([paused_name], ("ATLEAST", "hits:ada", 1 if name == first else 2), 1)
    cluster.kill_replicas(*LOST_NAMES)
    if not IS_CONTROL:
        cluster.delete_data(*LOST_NAMES)
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*LOST_NAMES)
    return cluster.check_replies(SIX_NAMES, ("PROGRESS", "hits:ada"), len(LOST_NAMES))


run_checks(check_counter)

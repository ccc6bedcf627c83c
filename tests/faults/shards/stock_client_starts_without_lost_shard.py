"""A region whose replicas of one shard are gone still gives stock clients a map of all slots.

redis-py rejects a map with a gap, so it could then use no shard.

Steps: destroy the replicas of shard 1 in eu, and declare them destroyed. CONTROL=1 omits the declaration.
Promise: H3.
Expected: `CLUSTER SLOTS`, `SHARDS` and `NODES` in eu keep both ranges.

Tags: promise
"""

from fault_steps import IS_CONTROL, declare_destroyed
from harness import Cluster, Verdict, run_checks, wait_until
from sharded_cluster import start_shards


def check_slots(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, "eu,us")
    lost_names = [name for name in shards.list_names(1) if name.startswith("eu")]
    cluster.kill_replicas(*lost_names)
    if not IS_CONTROL:
        declare_destroyed(cluster, lost_names, at=shards.list_names(1)[-1])

    def list_ranges() -> list[list[object]]:
        slots, shard_entries, nodes = (
            cluster.execute_command(shards.first_names[0], "CLUSTER", report) for report in ("SLOTS", "SHARDS", "NODES")
        )
        masters = [line.split() for line in nodes.splitlines() if "master" in line]
        return [[entry[:2] for entry in slots], [entry[1] for entry in shard_entries], [row[-1] for row in masters]]

    return Verdict(not wait_until(lambda: min(map(len, list_ranges())) < 2, 6), f"the ranges are {list_ranges()}")


run_checks(check_slots)

"""A `replica remove-region` that one shard refuses changes no shard.

Steps: in two regions of two shards, kill one replica of shard 1 in us, and remove us. CONTROL=1 also kills one of shard 0.
Promise: O2, and docs/operations.md#remove-a-region.
Expected: the command fails, and every shard has the members that it had before, none of which is being drained.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks
from sharded_cluster import SHARD_SCHEMA
from shards_support import define_region, initialize_shards, use_all_ports


def check_removal(cluster: Cluster) -> Verdict:
    use_all_ports(cluster)
    replicas = define_region(cluster, "eu", 2) + define_region(cluster, "us", 2)
    shards = initialize_shards(cluster, replicas, SHARD_SCHEMA)
    us_names = [
        [replica["name"] for replica in replicas if (replica["region"], replica["shard"]) == ("us", shard)]
        for shard in range(2)
    ]
    cluster.kill_replicas(us_names[1][2], *([us_names[0][2]] if IS_CONTROL else []))
    options = ("--yes", "--cluster-directory", "production", "--timeout-seconds", 6)
    has_succeeded, output = cluster.try_latchdb("replica", "remove-region", "us", *options, at=shards.first_names[0])
    require_equal(has_succeeded, False, f"success without {us_names[1][2]} ({output})")
    member_counts = [len(cluster.get_status(name)["members"]) for name in shards.first_names]
    refusals = [cluster.get_status(names[0]).get("refusal_reason") for names in us_names]
    summary = f"by shard, the failed command has left {member_counts} members of 6, and the refusals {refusals}"
    return Verdict(member_counts == [6, 6] and refusals == [None, None], summary)


run_checks(check_removal)

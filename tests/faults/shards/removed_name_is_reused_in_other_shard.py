"""The name of a removed replica is rejected in every shard, or else its new owner is listed like any member.

Steps: add a replica to shard 0, remove it, and add another, which drops the first from members.toml. Add one with the first name
to shard 1. CONTROL=1 gives it a new name.
Promise: O2, O23, H4.
Expected: `replica add` fails, or the replicas list the new member, so that clients and commands can find it.

Tags: promise
"""

import json
import shutil

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import get_cluster_directory, register_replicas, write_topology
from sharded_cluster import start_shards


def add_replica(cluster: Cluster, name: str, shard: int, at: str) -> tuple[bool, str]:
    topology = write_topology(cluster, "eu", {name: cluster.replicas[at]["failure_group"]})
    topology.write_text(f"{topology.read_text()}\nshard = {shard}\n")
    options = ("--topology", topology, "--cluster-directory", get_cluster_directory(cluster))
    return cluster.try_latchdb("replica", "add", *options, at=at)


def list_names(cluster: Cluster, at: str) -> list[str]:
    listing = json.loads(cluster.execute_command(at, "ADMIN", '{"request": "list_shards"}'))
    return [replica["name"] for replica in listing["shards"]["replicas"]]


def check_name(cluster: Cluster) -> Verdict:
    at, name = start_shards(cluster, 2).first_names[0], "eu-8" if IS_CONTROL else "eu-7"
    require_equal(add_replica(cluster, "eu-7", 0, at)[0], True, "success of the first addition")
    cluster.start_replicas("eu-7")
    require_equal(wait_until(lambda: "eu-7" in list_names(cluster, at), 20), True, "the listing of eu-7")
    cluster.kill_replicas("eu-7")
    cluster.run_latchdb("replica", "remove", "eu-7", "--cluster-directory", get_cluster_directory(cluster), at=at)
    require_equal(wait_until(lambda: "eu-7" not in list_names(cluster, at), 20), True, "the omission of eu-7")
    require_equal(add_replica(cluster, "eu-9", 0, at)[0], True, "success of the second addition")
    shutil.rmtree(cluster.get_directory("eu-7"))  # The operator has moved it to its machine.
    is_added, output = add_replica(cluster, name, 1, at)
    if not is_added:
        return Verdict(not IS_CONTROL and name in output, output)
    register_replicas(cluster, name)
    cluster.start_replicas(name)
    is_listed = wait_until(lambda: name in list_names(cluster, at) and cluster.are_ready(name), 20)
    return Verdict(
        is_listed, f"{name} has is_ready {cluster.are_ready(name)}, and {at} lists {list_names(cluster, at)}"
    )


run_checks(check_name)

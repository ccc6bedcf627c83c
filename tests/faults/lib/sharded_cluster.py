"""Clusters with several shards."""

import binascii
import itertools
import json
import tempfile
from pathlib import Path

from harness import Cluster, require_equal, wait_until
from region_outages import skip_used_ports
from resp import Command, Error, Reply

SLOT_COUNT = 16384
SHARD_SCHEMA = """
[keyspaces]
wins = { type = "tally", progress_cap = 1000, triggers.prize = { at_least = 2, groups = ["payer"] } }
shots = { type = "counter", progress_cap = 1000000 }
rounds = { type = "slots(2)" }

[keyspaces.cup]
type = "tally"
hash_tag = "cup"
triggers.race = { at_least = 1, first = 3, groups = ["payer"] }
"""


def compute_slot(key: str) -> int:
    tag, has_end, _ = key.partition("{")[2].partition("}")
    return binascii.crc_hqx((tag if tag and has_end else key).encode(), 0) % SLOT_COUNT


class Shards:
    """Routes by the map of the running `cluster`, to the first replica of each shard."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.shard_count = 1 + max(replica["shard"] for replica in cluster.replicas.values())
        self.first_names = [self.list_names(shard)[0] for shard in range(self.shard_count)]
        assignment = cluster.get_status(self.first_names[0]).get("shard")
        self.first_slots = [entry["first_slot"] for entry in assignment["map"]] if assignment else [0]

    def list_names(self, shard: int) -> list[str]:
        return [name for name, replica in self.cluster.replicas.items() if replica["shard"] == shard]

    def find_shard(self, key: str) -> int:
        return sum(first_slot <= compute_slot(key) for first_slot in self.first_slots) - 1

    def build_key(self, template: str, shard: int) -> str:
        """Replaces `#` by the least number that gives a key of `shard`."""
        keys = (template.replace("#", str(number)) for number in itertools.count())
        return next(key for key in keys if self.find_shard(key) == shard)

    def execute_command(self, *command: object) -> Reply:
        key = str(command[3 if command[0] == "FEEDACK" else 1])
        return self.cluster.execute_command(self.first_names[self.find_shard(key)], *command)

    def write_updates(self, *updates: Command) -> None:
        for update in updates:
            require_equal(self.execute_command(*update), "OK", f"reply to {update}")

    def read_events(self, trigger: str, group: str) -> list[list[Reply]]:
        """Returns the unacknowledged events of all shards, sorted by key."""
        events = []
        for shard, name in enumerate(self.first_names):
            options = ("SHARD", shard, self.shard_count, "COUNT", 4096)
            page = self.cluster.execute_command(name, "FEED", trigger, group, *options)
            require_equal(isinstance(page, Error) and str(page), False, f"error of FEED {trigger} at {name}")
            events += page[1]
        return sorted(events)


def start_shards(
    cluster: Cluster, shard_count: int, regions: str = "eu", *options: object, schema: str = SHARD_SCHEMA
) -> Shards:
    cluster.start_regions(regions, "--shards", shard_count, *options, schema=schema)
    skip_used_ports(cluster)
    return wait_for_routes(cluster, shard_count)


def restore_shards(cluster: Cluster, backup_name: str, shard_count: int, *options: object) -> Shards:
    """Replaces the cluster by `shard_count` shards that are restored from the file `backup_name`, and accepts no loss."""
    directory = Path(tempfile.mkdtemp(dir=cluster.directory)) / "cluster"
    cluster.stop_processes()
    cluster.environment["LATCHDB_CLUSTER_DIRECTORY"] = str(directory)
    cluster.run_action(
        "start", "--restore", backup_name, "--shards", shard_count, "--base-port", cluster.base_port, *options
    )
    manifest = json.loads((directory / "cluster.json").read_text())
    cluster.replicas = {replica["name"]: replica for replica in manifest["replicas"]}
    return wait_for_routes(cluster, shard_count)


def divide_cluster(cluster: Cluster, shard_count: int) -> Shards:
    """Replaces the region eu by `shard_count` shards that are restored from its backup, and accepts the loss."""
    backup_name = f"divided-{shard_count}.backup"
    cluster.run_latchdb("backup", backup_name, at=next(iter(cluster.replicas)))
    shards = restore_shards(cluster, backup_name, shard_count, "--regions", "eu")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=shards.first_names[0])
    return shards


def wait_for_routes(cluster: Cluster, shard_count: int) -> Shards:
    def has_all_ranges(name: str) -> bool:
        return len(cluster.execute_command(name, "CLUSTER", "SLOTS")) == shard_count

    require_equal(wait_until(lambda: all(map(has_all_ranges, cluster.replicas)), 20), True, "complete CLUSTER SLOTS")
    return Shards(cluster)

"""Fault sequences within the fault model. Each ends with every remaining replica running and connected."""

import random
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from local_cluster import LocalCluster

SMALL_LIMITS = (
    "settings.checkpoint_interval_ms=500",
    "settings.log_segment_bytes=65536",
    "settings.replication.cache_bytes_per_region=16384",
    "settings.replication.state_delta_threshold_bytes=16384",
)
FORCED_EVICTION = ("settings.eviction_threshold_bytes=0",)
LAST_CUT_SECONDS = 5


@dataclass(frozen=True)
class Scenario:
    regions: str
    replica_count: int
    inject_faults: Callable[[LocalCluster, random.Random], None]
    settings: tuple[str, ...] = ()
    removed_names: tuple[str, ...] = ()
    has_seasons: bool = False


def run_action(cluster: LocalCluster, duration_seconds: float, *arguments: str) -> None:
    cluster.run_action(*arguments)
    time.sleep(duration_seconds)


def list_names(cluster: LocalCluster, field: str, value: str) -> list[str]:
    return [name for name, replica in cluster.replicas.items() if replica[field] == value]


def isolate_replicas(cluster: LocalCluster, duration_seconds: float, names: list[str], *options: str) -> None:
    others = [name for name in cluster.replicas if name not in names]
    run_action(cluster, duration_seconds, "partition", *options, ",".join(names), ",".join(others))


def begin_last_cut(cluster: LocalCluster) -> None:
    """Cuts off the first region, or in a cluster of one region a failure group."""
    names = list_names(cluster, "region", "eu")
    if len(names) == len(cluster.replicas):
        names = list_names(cluster, "failure_group", "eu-c")
    isolate_replicas(cluster, LAST_CUT_SECONDS, names)


def inject_process_faults(cluster: LocalCluster, generator: random.Random) -> None:
    groups = [list_names(cluster, "failure_group", f"eu-{letter}") for letter in generator.sample("abc", 3)]
    for names in ([generator.choice(groups[0])], groups[1]):
        run_action(cluster, 2, "kill", *names)
        run_action(cluster, 1, "restart", *names)
    for names in ([generator.choice(groups[0])], groups[2], ["us"]):
        run_action(cluster, 3, "pause", *names)
        run_action(cluster, 1, "resume", *names)
    run_action(cluster, 0, "kill", *cluster.replicas)
    run_action(cluster, 2, "restart")
    for name in generator.sample(list_names(cluster, "region", "eu"), 3):
        run_action(cluster, 0.5, "restart", name)


def inject_network_faults(cluster: LocalCluster, generator: random.Random) -> None:
    names = list_names(cluster, "region", "eu")
    isolate_replicas(cluster, 4, names[:2])
    isolate_replicas(cluster, 4, generator.sample(names, len(names) // 2))
    run_action(cluster, 3, "heal")
    isolate_replicas(cluster, 3, list_names(cluster, "failure_group", "eu-c"), "--one-way")
    run_action(cluster, 3, "partition", "--one-way", "us", "eu")
    run_action(cluster, 3, "heal")
    run_action(cluster, 5, "partition", "eu", "us")
    run_action(cluster, 0, "kill", "eu")
    run_action(cluster, 1, "restart", "eu")
    run_action(cluster, 0, "heal")


def inject_disk_faults(cluster: LocalCluster, generator: random.Random) -> None:
    """Loses one disk after another, each as soon as `check-restart` has passed after the previous one."""
    for index, letter in enumerate("abca"):
        name = generator.choice(list_names(cluster, "failure_group", f"eu-{letter}")[:2])
        old_copy: Path | None = None
        if index % 2 == 1:
            cluster.run_action("pause", name)
            old_copy = shutil.copytree(cluster.get_data_directory(name), cluster.output_directory / f"copy-{index}")
            run_action(cluster, 2, "resume", name)
        # With the whole region killed, only the other disks can supply the lost updates.
        killed = name if index < 2 else "eu"
        cluster.run_action("kill", killed)
        cluster.replace_disk(name, old_copy)
        cluster.run_action("restart", killed)
        cluster.run_latchdb("replica", "check-restart", "--timeout-seconds", 30, at=name)


def run_operator_commands(cluster: LocalCluster, _: random.Random) -> None:
    """Adds a group and moves its keyspace between removals. The group must get exactly the event that is new."""

    def write_schema(keyspace: str, groups: list[str]) -> Path:
        text = f"keyspaces.{keyspace} = {{ type = 'tally', triggers.award = {{ at_least = 1, groups = {groups} }} }}"
        return cluster.write_file("awards.toml", text)

    def run_command(*arguments: object, at: str = "eu-3") -> None:
        cluster.run_latchdb(*arguments, at=at)

    run_command("schema", "apply", write_schema("awards", ["payer"]))
    isolate_replicas(cluster, 2, ["eu-1", "eu-2"])
    cluster.run_commands("eu-1", "TALLY awards:old match")
    cluster.run_action("heal")
    run_command("schema", "apply", write_schema("awards", ["payer", "mailer"]), "--no-backfill")
    cluster.run_commands("eu-1", "TALLY awards:new match")
    cluster.run_action("stop", "eu-1")
    run_command("replica", "remove", "eu-1", "--no-cluster-directory")
    cluster.run_action("kill", "us-2")
    run_command("replica", "declare-destroyed", "us-2", "--yes", "--no-cluster-directory", at="us-1")
    run_command("schema", "move", "awards", "moved", "--schema", write_schema("moved", ["payer", "mailer"]), "--yes")
    names = [name for name in cluster.replicas if name not in ("eu-1", "us-2")]
    cluster.run_action("kill", *names)
    cluster.replace_disk("eu-2")
    cluster.run_action("restart", *names)
    run_command("backup", "cluster.backup", at="us-3")
    rows = cluster.run_latchdb("export", "--backup-file", "cluster.backup", "--keyspace", "moved").splitlines()
    [[_, events]] = cluster.run_commands("eu-2", "FEED award mailer")
    if len(rows) != 2 or [key for key, _ in events] != ["moved:new"]:
        raise AssertionError(f"expected two rows in the backup and the event moved:new, got {rows} and {events}")


SCENARIOS = {
    "process-small": Scenario("eu,us,ap", 3, inject_process_faults),
    "process-large": Scenario("eu,us", 13, inject_process_faults),
    "network-small": Scenario("eu,us", 5, inject_network_faults, SMALL_LIMITS),
    "network-large": Scenario("eu,us", 13, inject_network_faults),
    "network-deltas": Scenario("eu,us", 13, inject_network_faults, SMALL_LIMITS),
    "disk-small": Scenario("eu,us", 3, inject_disk_faults),
    "disk-large": Scenario("eu", 15, inject_disk_faults, SMALL_LIMITS),
    "operator-small": Scenario("eu,us", 5, run_operator_commands, removed_names=("eu-1", "us-2")),
    "operator-large": Scenario("eu,us", 14, run_operator_commands, removed_names=("eu-1", "us-2")),
    "season-process": Scenario("eu,us", 9, inject_process_faults, FORCED_EVICTION, has_seasons=True),
    "season-network": Scenario("eu,us", 9, inject_network_faults, FORCED_EVICTION + SMALL_LIMITS, has_seasons=True),
    "season-disk": Scenario("eu", 13, inject_disk_faults, FORCED_EVICTION + SMALL_LIMITS, has_seasons=True),
}

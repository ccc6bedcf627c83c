"""Clusters with spanning members, and regions that fail whole."""

import contextlib
import threading
from collections.abc import Iterator, Sequence

from fault_steps import partition_network
from harness import Cluster, wait_until
from membership_changes import get_cluster_directory, register_replicas, write_topology
from resp import Command, Error, Reply

PORTS_PER_REPLICA = 4
REGION_SCHEMA = """
[keyspaces]
rounds = { type = "slots(1)", survives = "region" }
duels = { type = "slots(2)", survives = "region" }
points = { type = "counter", progress_cap = 1000000, survives = "region" }
local_rounds = { type = "slots(1)", survives = "failure_group" }
shots = { type = "counter", progress_cap = 1000000, survives = "failure_group" }
best = { type = "max", survives = "failure_group" }

[keyspaces.wins]
type = "tally(100)"
survives = "region"
triggers.prize = { at_least = 1, groups = ["payer"] }
triggers.race = { at_least = 1, first = 1000, groups = ["payer"] }
"""


def start_spanning_cluster(
    cluster: Cluster, regions: str = "eu,us,ap", *options: object, schema: str = REGION_SCHEMA, round_trip_ms: int = 40
) -> None:
    cluster.start_regions(regions, "--spanning", "--round-trip-ms", round_trip_ms, *options, schema=schema)
    skip_used_ports(cluster)


def skip_used_ports(cluster: Cluster) -> None:
    """Over nine replicas need more ports than `Cluster` reserves for them."""
    first_free_port = cluster.base_port + PORTS_PER_REPLICA * len(cluster.replicas) + 1
    cluster.free_ports = iter([port for port in cluster.free_ports if port >= first_free_port])


def add_spanning_members(cluster: Cluster, at: str, regions: dict[str, str]) -> None:
    """Adds and starts the replicas that are the keys of `regions`. The first of a cluster then need `bootstrap`."""
    entries = [write_topology(cluster, region, {name: region}).read_text() for name, region in regions.items()]
    topology = cluster.write_file("spanning.toml", "".join(f"{entry}\nspanning = true\n" for entry in entries))
    directory = get_cluster_directory(cluster)
    cluster.run_latchdb("replica", "add", "--topology", topology, "--cluster-directory", directory, at=at)
    register_replicas(cluster, *regions)
    cluster.start_replicas(*regions)


def list_names(cluster: Cluster, *regions: str) -> list[str]:
    """Returns the replicas that stand in `regions`, with their spanning members."""
    return [name for name, replica in cluster.replicas.items() if replica["region"] in regions]


def list_survivors(cluster: Cluster, *dark_regions: str) -> list[str]:
    return [name for name in cluster.replicas if name not in list_names(cluster, *dark_regions)]


def cut_off_regions(cluster: Cluster, *regions: str, direction: str = "both") -> None:
    """Blocks the "inbound" or "outbound" messages of `regions`, or "both". They still reach each other."""
    sides = [list_names(cluster, *regions), list_survivors(cluster, *regions)]
    if direction == "both":
        partition_network(cluster, *sides)
    else:
        ordered_sides = {"outbound": sides, "inbound": sides[::-1]}[direction]
        cluster.run_action("partition", *map(",".join, ordered_sides), "--one-way")


def destroy_regions(cluster: Cluster, *regions: str) -> None:
    """Deletes `regions` behind a partition, so that the survivors see only silence."""
    cut_off_regions(cluster, *regions)
    cluster.kill_replicas(*list_names(cluster, *regions))
    cluster.delete_data(*list_names(cluster, *regions))


@contextlib.contextmanager
def flap_region(cluster: Cluster, region: str, cut_seconds: float, healed_seconds: float) -> Iterator[None]:
    stop_event = threading.Event()

    def run_loop() -> None:
        while not stop_event.wait(healed_seconds):
            cut_off_regions(cluster, region)
            stop_event.wait(cut_seconds)
            cluster.run_action("heal")

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def repeat_update(cluster: Cluster, name: str, update: Command, timeout_seconds: float = 15) -> Reply:
    """Repeats the idempotent `update` at replica `name` while it fails. Returns the last reply."""
    replies = []

    def send_update() -> bool:
        replies.append(cluster.execute_command(name, *update))
        return not isinstance(replies[-1], Error)

    wait_until(send_update, timeout_seconds)
    return replies[-1]


def list_seal_failures(
    cluster: Cluster, names: Sequence[str], key_prefix: str, timeout_seconds: float = 15
) -> list[str]:
    """Seals a new `slots(1)` key at each of `names`. Describes the first failure, if there is one."""
    for name in names:
        key = f"{key_prefix}-{name}"
        if (reply := repeat_update(cluster, name, ("FILL", key, 0, "ada"), timeout_seconds)) != "OK":
            return [f"FILL {key} replies {reply}"]
    for name in names:
        key = f"{key_prefix}-{name}"
        if (reply := cluster.wait_for_replies([name], ("FINAL", key), ["ada"], timeout_seconds)[0]) != ["ada"]:
            return [f"FINAL {key} replies {reply} after {timeout_seconds} s"]
    return []

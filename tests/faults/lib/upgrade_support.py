"""Runs the executables of two releases in one cluster."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import harness
from fault_steps import heal_without_bytes_in_flight
from harness import Cluster, require_equal, wait_until


@contextmanager
def use_executable(binary: Path | str) -> Iterator[None]:
    """Makes `Cluster` run `binary` for its commands and for the replicas that it starts."""
    previous_binary, harness.BINARY = harness.BINARY, Path(binary)
    try:
        yield
    finally:
        harness.BINARY = previous_binary


def stop_for_restart(cluster: Cluster, name: str) -> None:
    """Stops replica `name` once `check-restart` passes there."""
    is_safe = wait_until(lambda: cluster.try_latchdb("replica", "check-restart", at=name)[0], 120)
    require_equal(is_safe, True, f"check-restart at {name}")
    if name in cluster.processes:
        cluster.processes[name].terminate()
        cluster.processes[name].wait()
    cluster.kill_replicas(name)


def start_executable(cluster: Cluster, binary: Path | str, *names: str) -> None:
    with use_executable(binary):
        cluster.start_replicas(*names)
    cluster.require_readiness(*names)


def replace_executable(cluster: Cluster, name: str, binary: Path | str) -> None:
    stop_for_restart(cluster, name)
    start_executable(cluster, binary, name)


def replace_proxy(cluster: Cluster) -> None:
    """Replaces the proxy of a cluster that an earlier release has started, because that one forwards no datagrams."""
    heal_without_bytes_in_flight(cluster)
    cluster.require_readiness(*cluster.replicas)


def upgrade_without_member(cluster: Cluster, absent_name: str) -> None:
    """Starts this release on all other members of a stopped cluster. The start of `absent_name` then causes the activation."""
    names = [name for name in cluster.replicas if name != absent_name]
    cluster.start_replicas(*names)
    are_serving = wait_until(lambda: all(cluster.get_status(name).get("is_serving") for name in names), 60)
    require_equal(are_serving, True, f"{names} serve")


def list_race_positions(
    cluster: Cluster, name: str, trigger: str = "race", options: tuple[object, ...] = ()
) -> dict[str, int]:
    connection, cursor, positions = cluster.open_session(name), "0", {}
    command = ("FEED", trigger, "payer", *options)
    while isinstance(page := connection.execute_command(*command, "CURSOR", cursor), list) and page[1]:
        cursor = page[0]
        positions |= {key: position for key, _, position in page[1]}
    return positions

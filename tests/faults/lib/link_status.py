"""Reads the transport of the links between regions."""

from collections.abc import Sequence

from harness import Cluster, require_equal, wait_until


def list_transports(cluster: Cluster, names: Sequence[str]) -> set[str]:
    """Returns the transports of the control and broadcast lanes, and "none" for a replica without a link."""
    statuses = [cluster.get_status(name).get("links", []) for name in names]
    lists = [[link["transport"] for link in links if link["lane"] != "repair"] for links in statuses]
    return {transport for transports in lists for transport in transports or ["none"]}


def wait_for_transport(cluster: Cluster, names: Sequence[str], expected: str) -> bool:
    return wait_until(lambda: list_transports(cluster, names) == {expected}, 30)


def require_transport(cluster: Cluster, names: Sequence[str], expected: str) -> None:
    require_equal(wait_for_transport(cluster, names, expected), True, f"every link uses {expected} within 30 s")

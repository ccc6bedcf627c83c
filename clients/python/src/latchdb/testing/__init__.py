"""Local clusters and fault injection, for the tests of applications."""

from .cluster import LocalCluster, Replica, start_cluster
from .proxy import DroppingProxy

__all__ = ["DroppingProxy", "LocalCluster", "Replica", "start_cluster"]

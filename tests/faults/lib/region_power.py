"""Cuts the power of region eu in a running cluster."""

import time

from fault_steps import get_data_directory
from harness import EU_NAMES, Cluster
from power_disk import Disk, PowerControl


class RegionPower:
    """Restarts the replicas of eu with a journal of their writes and syncs."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.control = cluster, PowerControl(cluster.directory)
        cluster.kill_replicas(*EU_NAMES)
        self.disks = [
            Disk(self.control, get_data_directory(cluster, name), index) for index, name in enumerate(EU_NAMES)
        ]
        environment = cluster.environment
        for name, disk in zip(EU_NAMES, self.disks, strict=True):
            cluster.environment = environment | disk.environment
            cluster.start_replicas(name)
        cluster.environment = environment
        cluster.require_readiness(*EU_NAMES)
        time.sleep(3)  # Every replica writes its first checkpoint.

    def cut_power(self) -> None:
        """Kills the replicas, and discards all changes that they have not synced."""
        self.control.set_off_mask((1 << len(self.disks)) - 1)
        self.cluster.kill_replicas(*EU_NAMES)
        for disk in self.disks:
            disk.discard_unsynced()

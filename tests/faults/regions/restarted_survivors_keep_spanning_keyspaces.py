"""A keyspace with `survives = "region"` does not depend on the files in which a region keeps the entries of the others.

Steps: those of `survivors_with_slow_disks_forget_lost_region`, and then those of
`region_without_remote_entries_refuses_rounds`, on such keyspaces. The faults of eu hit the ordinary members of eu and ap.
CONTROL=1 blocks no sync, and keeps the files.
Promise: G3, G14.
Expected: the survivors still answer yes, keep the final round, and seal a new one.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, get_data_directory, retry_update
from harness import Cluster, Verdict, require_equal, run_checks
from region_outages import cut_off_regions, list_names, list_seal_failures, start_spanning_cluster

RESTARTED_NAMES = [f"{region}-{number}" for region in ("eu", "ap") for number in (1, 2, 3)]


def check_slow_disks(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    start_spanning_cluster(cluster)
    for name in RESTARTED_NAMES:
        cluster.set_sync_faults(name, is_blocked=not IS_CONTROL)
    for event_id in (1, 2):
        retry_update(cluster, "us-1", "TALLY", "wins:ada", event_id)
        cluster.require_replies(RESTARTED_NAMES, ("ATLEAST", "wins:ada", event_id), 1)
        time.sleep(1)
    lost_names = list_names(cluster, "us")
    cluster.kill_replicas(*lost_names, *RESTARTED_NAMES)
    cluster.delete_data(*lost_names)
    for name in RESTARTED_NAMES:
        cluster.set_sync_faults(name)
    cluster.start_replicas(*RESTARTED_NAMES)
    time.sleep(3)
    declare_destroyed(cluster, lost_names, at="eu-spanning")
    return cluster.check_replies(RESTARTED_NAMES, ("ATLEAST", "wins:ada", 2), 1)


def check_deleted_files(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    time.sleep(3)  # Every replica writes its first checkpoint.
    retry_update(cluster, "us-1", "FILL", "rounds:final", 0, "ada")
    cluster.require_replies(list(cluster.replicas), ("FINAL", "rounds:final"), ["ada"])
    cut_off_regions(cluster, "us")
    time.sleep(0.5)
    cluster.kill_replicas(*RESTARTED_NAMES)
    paths = [path for name in RESTARTED_NAMES for path in get_data_directory(cluster, name).glob("remote-*")]
    require_equal(bool(paths), True, "existence of remote-N files")
    for path in [] if IS_CONTROL else paths:
        path.unlink()
    cluster.start_replicas(*RESTARTED_NAMES)
    if failures := list_seal_failures(cluster, RESTARTED_NAMES, "rounds:late", timeout_seconds=10):
        return Verdict(False, failures[0])
    return cluster.check_replies(RESTARTED_NAMES, ("FINAL", "rounds:final"), ["ada"])


run_checks(check_slow_disks, check_deleted_files)

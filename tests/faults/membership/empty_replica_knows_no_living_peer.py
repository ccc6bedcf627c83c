"""K28: an empty replica rejoins although its configuration names no living peer.

Steps: replace eu-2 and eu-3 by eu-4 and eu-5. Start eu-1 with an empty data directory, and with its first
`join-catalog.bin`.
Control: eu-1 has the current `join-catalog.bin`, which `replica add` has written.
Promise: one replica that returns with an empty disk repairs itself from its peers.
Expected: eu-1 serves within 10 s.

Tags: hang
"""

from fault_steps import IS_CONTROL, wait_until_serving
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import add_replicas, get_cluster_directory

ADDED_GROUPS = {"eu-4": "eu-b", "eu-5": "eu-c"}


def check_repair(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    catalog_file = cluster.get_directory("eu-1") / "join-catalog.bin"
    first_catalog = catalog_file.read_bytes()
    add_replicas(cluster, "eu-1", "eu", ADDED_GROUPS)
    cluster.start_replicas(*ADDED_GROUPS)
    cluster.require_readiness(*ADDED_GROUPS)
    for name in ("eu-2", "eu-3"):
        cluster.run_action("stop", name)
        arguments = ("replica", "remove", name, "--cluster-directory", get_cluster_directory(cluster))
        is_removed = wait_until(lambda arguments=arguments: cluster.try_latchdb(*arguments, at="eu-1")[0], 60)
        require_equal(is_removed, True, f"removal of {name}")
    cluster.kill_replicas("eu-1")
    cluster.delete_data("eu-1")
    if not IS_CONTROL:
        catalog_file.write_bytes(first_catalog)
    cluster.start_replicas("eu-1")
    is_serving = wait_until_serving(cluster, ["eu-1"], 10)
    return Verdict(is_serving, f"the empty eu-1 serves: {is_serving}, expected True")


run_checks(check_repair)

"""An empty replica rejoins although every peer has another address than its configuration names.

Steps: move eu-2 and eu-3 to new addresses with `replica set-address`. Start eu-1 with an empty data directory, and with
its first `join-catalog.bin`. CONTROL=1 gives eu-1 the current `join-catalog.bin`.
Promises: G9, O23; operations.md: without that file, a replica "waits until a member dials it".
Expected: eu-1 serves within 20 s.

Tags: hang
"""

import shutil

from fault_steps import IS_CONTROL, wait_until_serving
from harness import EU_NAMES, Cluster, Verdict, run_checks
from membership_changes import get_cluster_directory, write_topology


def change_address(cluster: Cluster, name: str) -> None:
    cluster.kill_replicas(name)
    old = dict(cluster.replicas[name])
    topology = write_topology(cluster, "eu", {name: old["failure_group"]})
    lines = [line for line in topology.read_text().splitlines() if not line.startswith("listen.")]
    topology.write_text("\n".join(lines))
    options = ("--topology", topology, "--cluster-directory", get_cluster_directory(cluster))
    cluster.run_latchdb("replica", "set-address", *options, at="eu-1")
    cluster.replicas[name]["config_file"] = old["config_file"]
    path = cluster.get_directory(name) / "latchdb.toml"
    text = path.read_text()
    for field in ("resp_address", "http_address", "peer_address"):
        text = text.replace(old[field], cluster.replicas[name][field])
    path.write_text(text)
    cluster.start_replicas(name)
    cluster.require_readiness(*EU_NAMES)


def check_repair(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    catalog_file = cluster.get_directory("eu-1") / "join-catalog.bin"
    first_catalog = catalog_file.read_bytes()
    for name in ("eu-2", "eu-3"):
        change_address(cluster, name)
    cluster.kill_replicas("eu-1")
    cluster.delete_data("eu-1")
    if IS_CONTROL:
        shutil.copy(get_cluster_directory(cluster) / "join-catalog.bin", catalog_file)
    else:
        catalog_file.write_bytes(first_catalog)
    cluster.start_replicas("eu-1")
    is_serving = wait_until_serving(cluster, ["eu-1"], 20)
    return Verdict(is_serving, f"the empty eu-1 serves: {is_serving}, expected True")


run_checks(check_repair)

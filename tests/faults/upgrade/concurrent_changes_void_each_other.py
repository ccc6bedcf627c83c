"""Keyspace seals finish beside other concurrent changes of the catalog, in a cluster with spanning members.

Steps: upgrade a spanning cluster of release 0.4.0 (`LATCHDB_0_4_0`), whose regions are 150 ms apart. Without any fault, run
`replica activate-version`, two seals, two moves and a retirement concurrently. CONTROL=1 runs one after the other.
Promise: docs/operations.md, for each of these commands.
Expected: each command succeeds within 20 s. The conflicts depend on timing, so a run can hold despite the bug.

Tags: hang
"""

import os
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL, retry_update
from harness import BINARY, Cluster, Verdict, run_checks
from region_outages import start_spanning_cluster
from upgrade_support import start_executable, use_executable

SURVIVAL_BY_KEYSPACE = dict(zip("abcde", ["region", "failure_group"] * 3, strict=False))
SCHEMA = "".join(
    f'keyspaces.{name} = {{ type = "tally(100)", survives = "{survival}" }}\n'
    for name, survival in SURVIVAL_BY_KEYSPACE.items()
)


def check_commands(cluster: Cluster) -> Verdict:
    with use_executable(os.environ["LATCHDB_0_4_0"]):
        start_spanning_cluster(cluster, schema=SCHEMA, round_trip_ms=150)
    cluster.kill_replicas(*cluster.replicas)
    start_executable(cluster, BINARY, *cluster.replicas)
    for name in SURVIVAL_BY_KEYSPACE:
        retry_update(cluster, "us-1", "TALLY", f"{name}:ada", "match")
    for name in "cd":
        cluster.write_file(f"{name}.toml", f'keyspaces.{name}_v2.type = "tally(200)"')
    status = cluster.get_status("eu-1")
    commands = [
        ("us-1", "replica", "activate-version", status["newest_wire_version"]),
        ("eu-2", "schema", "seal", "a", "--yes"),
        ("ap-2", "schema", "seal", "b", "--yes"),
        *(("eu-3", "schema", "move", name, f"{name}_v2", "--schema", f"{name}.toml", "--yes") for name in "cd"),
        ("eu-1", "schema", "retire", "e", "--yes"),
    ]
    with ThreadPoolExecutor(1 if IS_CONTROL else len(commands)) as pool:
        futures = [
            pool.submit(cluster.try_latchdb, *arguments, "--timeout-seconds", 20, at=name)
            for name, *arguments in commands
        ]
    failure_count = sum(not future.result()[0] for future in futures)
    version_count = cluster.get_status("eu-1")["catalog_version"] - status["catalog_version"]
    return Verdict(
        failure_count == 0,
        f"{failure_count} of {len(commands)} commands time out, after {version_count} catalog versions; "
        f"these keyspaces refuse updates: {cluster.list_refusing_keyspaces('eu-1')}",
    )


run_checks(check_commands)

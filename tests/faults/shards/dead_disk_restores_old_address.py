"""A replica of a shard keeps its changed address after the procedure for a dead disk.

Steps: set up two shards with `init`, and run each replica from a copy of its directory. Change the addresses of every replica of shard 1,
one at a time, as `set-address` prints. Then follow docs/runbook.md#dead-disk for each: copy its directory from the cluster directory
again, and add the current `join-catalog.bin` and its changed `[listen]` table.
CONTROL=1 also copies `members.toml` as `shard-members.toml`, which the runbook does not mention.
Promises: H1, O23, G9.
Expected: shard 0 redirects a key of shard 1 to a running replica.

Tags: promise
"""

import json
import re
import shutil

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks, wait_until
from sharded_cluster import wait_for_routes
from upgrade_support import stop_for_restart

LISTENERS = ("resp", "http", "peer")
DIRECTORY_OPTION = ("--cluster-directory", "production")


def write_topology(cluster: Cluster, *names: str) -> str:
    """Gives `names` new addresses, and returns the name of their topology file."""
    lines = []
    for name in names:
        replica = cluster.replicas[name]
        replica |= {f"{listener}_address": cluster.allocate_address() for listener in LISTENERS}
        fields = {field: value for field, value in replica.items() if field != "config_file"}
        lines += ["[[replicas]]", *(f"{field} = {json.dumps(value)}" for field, value in fields.items())]
    return cluster.write_file("topology.toml", "\n".join(lines)).name


def copy_directory(cluster: Cluster, name: str) -> None:
    shutil.rmtree(cluster.get_directory(name), ignore_errors=True)
    shutil.copytree(cluster.directory / "production/replicas" / name, cluster.get_directory(name))


def start_at_current_address(cluster: Cluster, name: str, is_member_file_copied: bool) -> None:
    replica = cluster.replicas[name]
    text = replica["config_file"].read_text()
    for listener in LISTENERS:
        text = re.sub(rf'(?m)^{listener} = ".*"', f'{listener} = "{replica[f"{listener}_address"]}"', text)
    replica["config_file"].write_text(text)
    if is_member_file_copied:
        shutil.copy(cluster.directory / "production/members.toml", cluster.get_directory(name) / "shard-members.toml")
    cluster.start_replicas(name)
    cluster.require_readiness(name)


def check_redirect(cluster: Cluster) -> Verdict:
    for shard in range(2):
        for group in "abc":
            name = f"eu-s{shard}-{group}"
            config_file = cluster.directory / f"machines/{name}/latchdb.toml"
            fields = {"name": name, "region": "eu", "failure_group": group, "shard": shard}
            cluster.replicas[name] = {**fields, "config_file": config_file}
    schema_path = cluster.write_file("schema.toml", '[keyspaces]\nwins = { type = "tally" }\n')
    options = ("--schema", schema_path, "--output-directory", "production", "--shards", 2, "--insecure")
    cluster.run_latchdb("init", "--topology", write_topology(cluster, *cluster.replicas), *options)
    for name in cluster.replicas:
        copy_directory(cluster, name)
    cluster.start_replicas(*cluster.replicas)
    cluster.run_latchdb("bootstrap", *DIRECTORY_OPTION)
    cluster.require_readiness(*cluster.replicas)
    shards = wait_for_routes(cluster, 2)
    names, update = shards.list_names(1), ("TALLY", shards.build_key("wins:{#}", 1), "match-1")

    for name in names:
        cluster.run_latchdb("replica", "check-restart", at=name)
        topology = write_topology(cluster, name)
        cluster.run_latchdb("replica", "set-address", "--topology", topology, *DIRECTORY_OPTION, at="eu-s0-a")
        cluster.kill_replicas(name)
        start_at_current_address(cluster, name, is_member_file_copied=True)

    def has_valid_redirect() -> bool:
        return str(cluster.execute_command("eu-s0-a", *update)).split()[-1] in map(cluster.get_address, names)

    if not wait_until(has_valid_redirect, 10):
        raise RuntimeError("shard 0 does not redirect to a new address before the disk loss")
    for name in names:
        stop_for_restart(cluster, name)
        copy_directory(cluster, name)
        cluster.delete_data(name)
        shutil.copy(cluster.directory / "production/shards/1/join-catalog.bin", cluster.get_directory(name))
        start_at_current_address(cluster, name, is_member_file_copied=IS_CONTROL)
    wait_until(lambda: not has_valid_redirect(), 4)
    holds = wait_until(has_valid_redirect, 8)
    alarms = [alarm for name in cluster.replicas for alarm in cluster.get_status(name)["alarms"]]
    reply = cluster.execute_command("eu-s0-a", *update)
    return Verdict(holds, f"shard 1 is ready: {cluster.are_ready(*names)}; alarms: {alarms}; shard 0 replies {reply}")


run_checks(check_redirect)

"""Runs clusters of release 0.1.0, whose path is in LATCHDB_0_1_0, and whose files have storage version 1."""

import os
import subprocess
from pathlib import Path

from fault_steps import get_data_directory, retry_update
from harness import EU_NAMES, Cluster

SCHEMA = '[keyspaces]\nbest = { type = "max" }\nwins = { type = "tally" }\n'


def start_old_replicas(cluster: Cluster) -> None:
    for name in EU_NAMES:
        command = [os.environ["LATCHDB_0_1_0"], "serve", "--config", cluster.replicas[name]["config_file"]]
        cluster.processes[name] = subprocess.Popen(command, stderr=subprocess.DEVNULL)


def start_old_cluster(cluster: Cluster, directory_name: str) -> None:
    old_binary, directory = os.environ["LATCHDB_0_1_0"], cluster.directory / directory_name
    cluster.replicas = {name: {"name": name, "region": "eu", "failure_group": name} for name in EU_NAMES}
    topology, schema = cluster.write_restored_topology(*EU_NAMES), cluster.write_file("schema.toml", SCHEMA)
    command = [old_binary, "init", "--topology", topology, "--schema", schema, "--output-directory", directory]
    subprocess.run([*command, "--insecure"], check=True, capture_output=True)
    for name in EU_NAMES:
        cluster.replicas[name]["config_file"] = directory / f"replicas/{name}/latchdb.toml"
    start_old_replicas(cluster)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", "match")


def list_segments(cluster: Cluster) -> list[Path]:
    return sorted(get_data_directory(cluster, "eu-1").glob("log-*"))

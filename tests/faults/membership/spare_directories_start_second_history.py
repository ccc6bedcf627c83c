"""K12: spare directories start no second history under the same cluster ID.

Steps: run `init`, and copy its output. Start the original, and seal a round as a. Kill it, start the copy at the same
addresses without `bootstrap`, and fill the round with x. The first check copies the whole cluster directory. The second
runs `init` and the original with release 0.1.0, whose path is in LATCHDB_0_1_0, and copies only the replicas' directories.
Control: the copy is taken after the round is final.
Promise: O1, G5, B12.
Expected: under the same cluster ID, the round is never final as x.

Tags: wrong
"""

import os
import shutil
import subprocess

from fault_steps import IS_CONTROL, list_alarms, retry_update
from harness import BINARY, EU_NAMES, Cluster, Verdict, run_checks, wait_until

SCHEMA = '[keyspaces]\nrounds = { type = "slots(1)" }\n'


def check_spare_copy(cluster: Cluster, init_binary: str, copied_path: str) -> Verdict:
    cluster.replicas = {name: {"name": name, "region": "eu", "failure_group": name} for name in EU_NAMES}
    topology, schema = cluster.write_restored_topology(*EU_NAMES), cluster.write_file("schema.toml", SCHEMA)
    original, spare = cluster.directory / "restored", cluster.directory / "spare"
    command = [init_binary, "init", "--topology", topology, "--schema", schema, "--output-directory", original]
    subprocess.run([*command, "--insecure"], check=True, capture_output=True)
    if not IS_CONTROL:
        shutil.copytree(original / copied_path, spare / copied_path)
    for name in EU_NAMES:
        with (cluster.directory / f"{name}.log").open("a") as log:
            command = [init_binary, "serve", "--config", cluster.replicas[name]["config_file"]]
            cluster.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
    retry_update(cluster, "eu-1", "FILL", "rounds:1", 0, "a")
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:1"), ["a"])
    cluster_id = cluster.get_status("eu-1")["cluster_id"]
    cluster.kill_replicas(*EU_NAMES)
    if IS_CONTROL:
        shutil.copytree(original / copied_path, spare / copied_path)

    for name in EU_NAMES:
        cluster.replicas[name]["config_file"] = spare / f"replicas/{name}/latchdb.toml"
    cluster.start_replicas(*EU_NAMES)
    wait_until(lambda: cluster.are_ready(*EU_NAMES), 10)
    cluster.execute_command("eu-1", "FILL", "rounds:1", 0, "x")
    value = cluster.execute_command("eu-1", "FINAL", "rounds:1", "WAIT", 3000)
    has_same_id = cluster.get_status("eu-1").get("cluster_id") == cluster_id
    return Verdict(
        not (has_same_id and value == ["x"]),
        f"a copy of {copied_path!r} from {os.path.basename(init_binary)}: same cluster ID {has_same_id}, "
        f"FINAL {value!r}, expected a or no answer; alarms {list_alarms(cluster, EU_NAMES)}",
    )


run_checks(
    lambda cluster: check_spare_copy(cluster, str(BINARY), "."),
    lambda cluster: check_spare_copy(cluster, os.environ["LATCHDB_0_1_0"], "replicas"),
)

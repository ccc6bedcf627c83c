"""`bootstrap` with a copy of unused permits starts a second history under the same cluster ID.

Steps: run `init`, and copy its output. Start the original, and seal a round as a. Kill it, start the copy at the same
addresses, run `bootstrap` on the copy, and fill the round with x.
Control: the copy is taken after the round is final.
Promises: O1, G5.
Expected: the round is never final as x.
Cause: while no replica of the first history is reachable, every input equals that of a first start.

Tags: wrong
"""

import shutil

from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until


def check_copy(cluster: Cluster) -> Verdict:
    cluster.replicas = {name: {"name": name, "region": "eu", "failure_group": name} for name in EU_NAMES}
    topology = cluster.write_restored_topology(*EU_NAMES)
    schema = cluster.write_file("schema.toml", 'keyspaces.rounds.type = "slots(1)"')
    original, copy = cluster.directory / "restored", cluster.directory / "copy"
    cluster.run_latchdb(
        "init", "--topology", topology, "--schema", schema, "--output-directory", original, "--insecure"
    )
    if not IS_CONTROL:
        shutil.copytree(original, copy)
    cluster.start_replicas(*EU_NAMES)
    retry_update(cluster, "eu-1", "FILL", "rounds:1", 0, "a")
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:1"), ["a"])
    cluster.kill_replicas(*EU_NAMES)
    if IS_CONTROL:
        shutil.copytree(original, copy)
    for name in EU_NAMES:
        cluster.replicas[name]["config_file"] = copy / f"replicas/{name}/latchdb.toml"
    cluster.start_replicas(*EU_NAMES)
    require_equal(wait_until(lambda: all(map(cluster.get_status, EU_NAMES)), 60), True, "start of the copy")
    cluster.try_latchdb("bootstrap", "--cluster-directory", copy)
    wait_until(lambda: cluster.are_ready(*EU_NAMES), 10)
    cluster.execute_command("eu-1", "FILL", "rounds:1", 0, "x")
    value = cluster.execute_command("eu-1", "FINAL", "rounds:1", "WAIT", 3000)
    return Verdict(value != ["x"], f"FINAL replies {value!r} in the copy, expected a or no answer")


run_checks(check_copy)

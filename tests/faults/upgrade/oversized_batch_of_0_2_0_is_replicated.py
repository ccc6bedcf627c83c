"""A cluster whose log has a batch above the peer message limit, written by release 0.2.0, seals again after the upgrade.

Steps: with release 0.2.0 (`LATCHDB_0_2_0`), stop eu-3, and add a trigger with 600 groups with `--no-backfill`. Send one
BATCH of 32,000 tallies to eu-1, which logs a batch of over 64 MiB. Kill every replica, start them with the new release,
and seal a round. CONTROL=1 adds 100 groups.
Promises: G7, G2.
Expected: a round becomes final within 120 s, and all replicas then have the tallies of that batch.

Tags: crash
"""

import json
import os
import subprocess
import time
from pathlib import Path

from fault_steps import IS_CONTROL, get_data_directory, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Connection
from upgrade_support import use_executable

OLD_BINARY = Path(os.environ["LATCHDB_0_2_0"]).resolve()
GROUP_COUNT = 100 if IS_CONTROL else 600
UPDATE_COUNT = 32_000
MAX_MESSAGE_BYTES = 64 << 20
SCHEMA = 'keyspaces.rounds.type = "slots(1)"\n[keyspaces.wins]\ntype = "tally"\n'


def start_old_cluster(cluster: Cluster) -> None:
    schema = cluster.write_file("schema.toml", SCHEMA)
    arguments = ["cluster", "start", "--schema", schema, "--regions", "eu", "--base-port", cluster.base_port]
    command = [OLD_BINARY, *map(str, arguments), "--no-proxy"]
    subprocess.run(command, env=cluster.environment, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    manifest = json.loads((cluster.directory / "cluster/cluster.json").read_text())
    cluster.replicas = {replica["name"]: replica for replica in manifest["replicas"]}


def log_oversized_batch(cluster: Cluster) -> None:
    cluster.run_action("stop", "eu-3")
    retry_update(cluster, "eu-2", "FILL", "rounds:1", 0, "ada")
    cluster.require_replies(["eu-1", "eu-2"], ("FINAL", "rounds:1"), ["ada"])
    groups = [f"group-{index}" for index in range(GROUP_COUNT)]
    path = cluster.write_file("new.toml", f"{SCHEMA}triggers.prize = {{ at_least = 100, groups = {groups} }}")
    with use_executable(OLD_BINARY):
        cluster.try_latchdb("schema", "apply", path, "--no-backfill", "--timeout-seconds", 2, at="eu-1")
        cluster.require_replies(["eu-1"], ("ATLEAST", "wins:ada", 1), None)
        has_groups = wait_until(lambda: "group-99" in cluster.run_latchdb("schema", "show", at="eu-1"), 30)
    require_equal(has_groups, True, "groups")
    event_ids = (str(index).encode() for index in range(UPDATE_COUNT))
    items = b"".join(b"\x00\x08wins:ada%c%s\x01" % (len(event_id), event_id) for event_id in event_ids)
    Connection(cluster.get_address("eu-1")).execute_command("BATCH", b"\x01\x01\x00" + items)
    if not IS_CONTROL:

        def is_batch_logged() -> bool:
            segments = get_data_directory(cluster, "eu-1").glob("log-*")
            return any(path.stat().st_size > MAX_MESSAGE_BYTES + (1 << 20) for path in segments)

        require_equal(wait_until(is_batch_logged, 60), True, "a log segment with the batch")
    time.sleep(2)


def check_upgrade(cluster: Cluster) -> Verdict:
    start_old_cluster(cluster)
    log_oversized_batch(cluster)
    cluster.kill_replicas("eu-1", "eu-2")
    cluster.start_replicas(*EU_NAMES)
    started_at = time.monotonic()

    def is_final() -> bool:
        cluster.execute_command("eu-2", "FILL", "rounds:2", 0, "ada")
        return cluster.execute_command("eu-2", "FINAL", "rounds:2", "WAIT", 1000) == ["ada"]

    if not wait_until(is_final, 120):
        return Verdict(False, "expected a final round within 120 s of the upgrade, got none")
    seconds = time.monotonic() - started_at
    holds, summary = cluster.check_replies(EU_NAMES, ("ATLEAST", "wins:ada", UPDATE_COUNT), 1)
    return Verdict(holds, f"a round is final {seconds:.0f} s after the upgrade; {summary}")


run_checks(check_upgrade)

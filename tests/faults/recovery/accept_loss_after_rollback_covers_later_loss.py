"""`replica accept-loss` for a rollback of two disks does not give up a later loss of the same two disks.

Steps: two replicas return with copies of their disks from before their last start, and the operator starts `accept-loss`. While it
waits for the confirmation, the same two acknowledge `MAX 99` without the third, and return with empty disks. The application seals the
key. The operator confirms, and only then replays the update. With CONTROL=1, the two also return empty the first time.
Promises: G5, G17, G28; docs/runbook.md#replay-and-accept-a-loss ("It accepts only the losses that it prints at its start").
Expected: the replay is acknowledged, and the final value is 99.

Tags: loss
"""

import os
import subprocess

from fault_steps import (
    IS_CONTROL,
    heal_without_bytes_in_flight,
    partition_network,
    retry_update,
    roll_back_data,
    save_data,
)
from harness import BINARY, EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from members_support import SCHEMA, wait_for_loss_alarms
from resp import Error

LOST_NAMES = ["eu-1", "eu-2"]


def lose_update(cluster: Cluster, key: str, is_rollback: bool) -> None:
    if is_rollback:
        cluster.kill_replicas(*LOST_NAMES)
        save_data(cluster, *LOST_NAMES)
        cluster.start_replicas(*LOST_NAMES)
        cluster.require_readiness(*EU_NAMES)
    retry_update(cluster, "eu-3", "MAX", key, 10)
    partition_network(cluster, LOST_NAMES, ["eu-3"])
    retry_update(cluster, "eu-1", "MAX", key, 99)
    cluster.kill_replicas(*LOST_NAMES)
    if is_rollback:
        roll_back_data(cluster, *LOST_NAMES)
    else:
        cluster.delete_data(*LOST_NAMES)
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*LOST_NAMES)
    cluster.require_readiness(*EU_NAMES)
    require_equal(wait_for_loss_alarms(cluster, EU_NAMES, 40), True, "the alarm logs_lost")


def check_later_loss(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    lose_update(cluster, "best:first", is_rollback=not IS_CONTROL)
    keyboard, terminal = os.openpty()
    output_path = cluster.directory / "accept-loss.txt"
    command = [BINARY, "replica", "accept-loss", "--address", cluster.get_address("eu-3")]
    with output_path.open("w") as output:
        process = subprocess.Popen(command, env=cluster.environment, stdin=terminal, stdout=output, stderr=output)
    try:
        require_equal(wait_until(lambda: "to confirm" in output_path.read_text(), 30), True, "the prompt")
        lose_update(cluster, "best:second", is_rollback=False)
        retry_update(cluster, "eu-3", "SEAL", "best:second", timeout_seconds=40)
        os.write(keyboard, b"accept loss\n")
        status = process.wait(90)
    finally:
        process.kill()
    wait_until(lambda: not isinstance(cluster.execute_command("eu-3", "MAX", "best:second", 99), Error), 5)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-3")
    value = cluster.execute_command("eu-3", "FINAL", "best:second", "WAIT", 20_000)
    summary = f"accept-loss exits with {status} ({output_path.read_text().splitlines()[-1]})"
    return Verdict(value == 99, f"{summary}, and FINAL is {value!r}, expected 99")


run_checks(check_later_loss)

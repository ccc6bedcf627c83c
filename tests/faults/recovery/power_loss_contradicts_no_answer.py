"""Survivors that lose power together with another region contradict no answer before `accept-loss`, and raise the alarm.

Steps: make eu skip its syncs. us acknowledges the score 900, on which eu answers yes. Destroy us, kill eu, and
discard what eu has written to its `remote-N` files since its last real sync, as a power loss would. Start eu, seal the key,
declare us destroyed, replay the score, and accept the loss. CONTROL=1 discards nothing.
Promises: G3, G17.
Expected: no answer is `NEVER`, every survivor raises `logs_lost`, and the final value is 900.

Tags: double
"""

import os
import time
from pathlib import Path

from fault_steps import (
    IS_CONTROL,
    declare_destroyed,
    get_data_directory,
    list_alarms,
    query_replicas,
    retry_update,
)
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks, wait_until
from resp import Error

LOST_UPDATE = ("MAX", "best:ada", 900)
QUERY = ("ATLEAST", "best:ada", 900)


def list_remote_files(cluster: Cluster) -> list[Path]:
    return [path for name in EU_NAMES for path in get_data_directory(cluster, name).glob("remote-*")]


def has_loss_alarm(cluster: Cluster, name: str) -> bool:
    return any("have lost their logs" in alarm for alarm in list_alarms(cluster, [name]))


def check_answers(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu,us")
    cluster.write_updates("eu-1", ("MAX", "best:ada", 10))
    time.sleep(2)
    for name in EU_NAMES:
        cluster.set_sync_faults(name, is_skipped=True)
    synced_sizes = {path: path.stat().st_size for path in list_remote_files(cluster)}
    retry_update(cluster, "us-1", *LOST_UPDATE)
    cluster.require_replies(EU_NAMES, QUERY, 1)
    time.sleep(0.5)
    cluster.kill_replicas(*US_NAMES, *EU_NAMES)
    for path in [] if IS_CONTROL else list_remote_files(cluster):
        if path in synced_sizes:
            os.truncate(path, synced_sizes[path])
        else:
            path.unlink()
    for name in EU_NAMES:
        cluster.set_sync_faults(name)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(3)

    cluster.execute_command("eu-1", "SEAL", "best:ada")
    answers = list(query_replicas(cluster, EU_NAMES, *QUERY, "WAIT", 500).values())
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    retry_update(cluster, "eu-1", "SEAL", "best:ada")
    has_alarms = wait_until(lambda: all(has_loss_alarm(cluster, name) for name in EU_NAMES), 20)
    answers += query_replicas(cluster, EU_NAMES, *QUERY, "WAIT", 1000).values()
    if not has_alarms or Error("NEVER") in answers:
        return Verdict(False, f"after a yes, the answers are {answers}; every survivor has the alarm: {has_alarms}")
    retry_update(cluster, "eu-2", *LOST_UPDATE)
    cluster.accept_loss("eu-1")
    holds, summary = cluster.check_replies(EU_NAMES, ("FINAL", "best:ada"), 900)
    return Verdict(holds, f"before the replay, the answers are {answers}; {summary}")


run_checks(check_answers)

"""Replicas whose disks were full during their first start later restart without a false report of lost logs.

Steps: start a new region while the writes of eu-1 and eu-2 fail as on a full disk, through the file size limit. Lift
the limit, and wait until `check-restart` passes. Fill a round. Kill and start all three, and fill another round.
CONTROL=1 sets no limit.
Promises: G12 (resumes unaided), G8, G17 (restarts never raise `logs_lost`), M10.
Expected: no alarm, and the second round becomes final.

Tags: promise
"""

import resource
import subprocess
import time

from fault_steps import IS_CONTROL, list_alarms, restart_after_kill, retry_update
from harness import BINARY, DEFAULT_SCHEMA, EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

FULL_NAMES = ("eu-1", "eu-2")
NO_LIMIT = (resource.RLIM_INFINITY, resource.RLIM_INFINITY)


def initialize_region(cluster: Cluster) -> None:
    cluster.replicas = {name: {"name": name, "region": "eu", "failure_group": f"group-{name}"} for name in EU_NAMES}
    topology, schema = cluster.write_restored_topology(*EU_NAMES), cluster.write_file("schema.toml", DEFAULT_SCHEMA)
    options = ("--topology", topology, "--schema", schema, "--output-directory", "restored", "--insecure")
    cluster.run_latchdb("init", *options)


def start_with_full_disk(cluster: Cluster, name: str) -> None:
    limit = NO_LIMIT if IS_CONTROL else (0, resource.RLIM_INFINITY)
    cluster.processes[name] = subprocess.Popen(
        [BINARY, "serve", "--config", cluster.replicas[name]["config_file"]],
        stderr=subprocess.DEVNULL,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, limit),
    )
    require_equal(wait_until(lambda: cluster.get_status(name), 30), True, f"the start of {name}")


def check_restart(cluster: Cluster) -> Verdict:
    initialize_region(cluster)
    for name in FULL_NAMES:
        start_with_full_disk(cluster, name)
        resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_FSIZE, NO_LIMIT)
    cluster.start_replicas("eu-3")
    cluster.require_readiness(*EU_NAMES)
    retry_update(cluster, "eu-1", "FILL", "rounds:1", 0, "a")
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:1"), ["a"])
    time.sleep(5)
    cluster.run_latchdb("replica", "check-restart", at="eu-1")
    require_equal(wait_until(lambda: not list_alarms(cluster, EU_NAMES), 20), True, "no alarm before the restart")

    restart_after_kill(cluster, *EU_NAMES)
    retry_update(cluster, "eu-3", "FILL", "rounds:2", 0, "b")
    verdict = cluster.check_replies(EU_NAMES, ("FINAL", "rounds:2"), ["b"])
    # After any restart of a whole region, its last batches have one known copy until an audit has copied them.
    alarms = [alarm[:70] for alarm in list_alarms(cluster, EU_NAMES) if "only one reachable" not in alarm]
    wait_until(lambda: not list_alarms(cluster, EU_NAMES), 10)
    alarms += [alarm[:70] for alarm in list_alarms(cluster, EU_NAMES)]
    return Verdict(verdict.holds and not alarms, f"{verdict.summary}; alarms: {alarms}")


run_checks(check_restart)

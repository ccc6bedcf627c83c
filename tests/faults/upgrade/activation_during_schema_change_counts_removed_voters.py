"""Removed replicas are no voters after `replica activate-version 5`, also if it arrives during a schema change.

Steps: under release 0.2.0 (`LATCHDB_0_2_0`), replace eu-1 by eu-4. Upgrade each replica. Pause region us for 1.5 s, and
meanwhile start `schema apply` and then `activate-version 5`. Kill eu-3 when that has returned. Read a feed.
With CONTROL=1, `schema apply` has returned before the pause.
Promises: G7, G19, O21. Expected: two of three failure groups are no minority, and FEED is not LAGGING.

Tags: hang
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import harness
from harness import BINARY, FEED_SCHEMA, US_NAMES, Cluster, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL, add_replicas

OLD_BINARY = os.environ["LATCHDB_0_2_0"]
# The checkpoint of these keys takes longer than the kill.
KEY_COUNT = 500_000


def start_previous_release(cluster: Cluster) -> list[str]:
    """Returns the names of the members."""
    harness.BINARY = OLD_BINARY
    cluster.start_regions("eu,us", schema=FEED_SCHEMA)
    rows = cluster.write_file("rows.csv", "key,value\n" + "".join(f"wins:{index},1\n" for index in range(KEY_COUNT)))
    cluster.run_latchdb("import", rows, "--event-id", "baseline", "--acknowledge-events", at="eu-1")
    add_replicas(cluster, "eu-2", "eu", {"eu-4": "eu-a"})
    cluster.start_replicas("eu-4")
    cluster.require_readiness("eu-4")
    cluster.kill_replicas("eu-1")
    cluster.run_latchdb("replica", "remove", "eu-1", "--timeout-seconds", 60, at="eu-2")
    harness.BINARY = BINARY
    return ["eu-4", "eu-2", "eu-3", *US_NAMES]


def activate_version(cluster: Cluster) -> None:
    path = cluster.write_file("daily.toml", '[keyspaces.daily]\ntype = "max"')
    with ThreadPoolExecutor() as executor:
        if IS_CONTROL:
            cluster.run_latchdb("schema", "apply", path, at="eu-2")
        for name in US_NAMES:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        change = executor.submit(cluster.run_latchdb, "schema", "apply", path, at="eu-2")
        time.sleep(0.75)
        activation = executor.submit(cluster.run_latchdb, "replica", "activate-version", 5, at="eu-2")
        time.sleep(0.75)
        for name in US_NAMES:
            cluster.processes[name].send_signal(signal.SIGCONT)
        activation.result()
        cluster.kill_replicas("eu-3")
        change.result()


def check_crash_after_activation(cluster: Cluster) -> Verdict:
    names = start_previous_release(cluster)
    for name in names:
        cluster.run_latchdb("replica", "check-restart", "--timeout-seconds", 60, at=name)
        cluster.kill_replicas(name)
        cluster.start_replicas(name)
        cluster.require_readiness(name)
    cluster.run_latchdb("replica", "check-restart", "--timeout-seconds", 60, at="eu-3")
    activate_version(cluster)
    time.sleep(5)

    pages = []

    def read_feeds() -> bool:
        pages[:] = [cluster.execute_command(name, "FEED", "prize", "payer") for name in names[:2]]
        return all(isinstance(page, list) for page in pages)

    holds = wait_until(read_feeds, 15)
    return Verdict(holds, f"with only eu-3 down, FEED replies {[str(page) for page in pages]}, expected empty pages")


run_checks(check_crash_after_activation)

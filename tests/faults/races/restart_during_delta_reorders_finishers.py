"""Finishers keep the order of their tokens if a replica with a slower clock restarts with a part of a state delta.

Steps: cut eu off, advance the monotonic clocks of us by 10 minutes, and finish 100 keys there in one session. Write 150 MiB.
Let only eu-3 reach us, with no room for a temporary file, and isolate it once it has a part of the state delta. After its next
checkpoint, kill it, and start it beside eu-1 and eu-2. Then heal. CONTROL=1 does not restart eu-3.
Promises: Q34, G13.
Expected: the positions follow the order of the acknowledgements. The bug needs that checkpoint, whose time is random.

Tags: wrong, slow
"""

import resource
import time

from clock_faults import advance_clocks, enable_clock_faults
from convergence import build_options, fill_rounds, write_with_retries
from fault_steps import IS_CONTROL, partition_network, restart_after_kill, retry_update
from harness import US_NAMES, Cluster, Verdict, run_checks, wait_until
from race_order import check_order, send_after

# A state delta ships the keyspaces in the order of their names, so the race precedes the large values.
SCHEMA = """
[keyspaces.laps]
type = "tally"
triggers.race = { at_least = 2, first = 1000, groups = ["payer"] }
[keyspaces.rounds]
type = "slots(1)"
"""
SETTINGS = {
    "replication.cache_bytes_per_region": 4096,
    "replication.state_delta_threshold_bytes": 8192,
    "replication.inbox_bytes": 4 << 20,
    "checkpoint_interval_ms": 15_000,
}


def limit_file_size(cluster: Cluster, name: str, max_file_bytes: int) -> None:
    resource.prlimit(cluster.replicas[name]["pid"], resource.RLIMIT_FSIZE, (max_file_bytes, resource.RLIM_INFINITY))


def checkpoint_partial_delta(cluster: Cluster) -> bool:
    """Returns whether eu-3 has written a checkpoint since its state delta was interrupted."""
    retry_update(cluster, "eu-1", "FILL", "rounds:local", 0, "a")  # Only a new batch makes a checkpoint due.
    limit_file_size(cluster, "eu-3", 4 << 20)
    partition_network(cluster, ["eu-1", "eu-2"], ["eu-3", *US_NAMES])
    has_keys = wait_until(lambda: cluster.get_status("eu-3").get("key_count", 0) > 20, 30)
    partition_network(cluster, ["eu-1", "eu-2"], ["eu-3"], US_NAMES)
    checkpoint_count = cluster.get_counter("eu-3", "checkpoints")
    limit_file_size(cluster, "eu-3", resource.RLIM_INFINITY)
    return has_keys and wait_until(lambda: cluster.get_counter("eu-3", "checkpoints") > checkpoint_count, 40)


def check_finishers(cluster: Cluster) -> Verdict:
    enable_clock_faults(cluster)
    cluster.start_regions("eu,us", "--round-trip-ms", 300, *build_options(SETTINGS), schema=SCHEMA)
    cluster.run_action("partition", "eu", "us")
    advance_clocks(cluster, US_NAMES, 600_000)
    keys, token, connection = [f"laps:{index}" for index in range(100)], "new", cluster.open_session("us-1")
    write_with_retries(connection, [("TALLY", key, "earlier-lap") for key in reversed(keys)])
    for key in keys:
        token = send_after(connection, token, ("TALLY", key, "lap"))
    fill_rounds(cluster, "us-1", 150 << 20, 60_000)
    has_checkpoint = checkpoint_partial_delta(cluster)
    if not IS_CONTROL:
        restart_after_kill(cluster, "eu-3")
    cluster.run_action("partition", "eu", "us")
    time.sleep(8)  # eu-3 opens a stream, and logs its claims.
    cluster.run_action("heal")
    key_count = cluster.get_status("us-1")["key_count"]
    wait_until(lambda: all(cluster.get_status(name).get("key_count", 0) >= key_count for name in cluster.replicas), 120)
    verdict = check_order(cluster, {"race": keys})
    return verdict if has_checkpoint else Verdict(verdict.holds, f"{verdict.summary}, without the checkpoint")


run_checks(check_finishers)

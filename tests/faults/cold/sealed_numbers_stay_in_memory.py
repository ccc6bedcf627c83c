"""The keys of a `max` keyspace that `schema seal` has made final move to disk.

Steps: with eviction_threshold_bytes = 0, write keys to a `max` keyspace that is not `sealable`, and run `schema seal`.
With CONTROL=1, the keyspace is `sealable`.
Then do the same with a `counter` keyspace, restart one replica with its disk and one without, and restore a backup.
Promises: R1, R3. Expected: every key is cold within 10 s, and no digest or final value changes.

Tags: promise
"""

import json

from convergence import build_options
from fault_steps import IS_CONTROL, create_writer, restart_after_kill
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

KEY_COUNT = 1000
SCHEMA = f'keyspaces.best = {{ type = "max", sealable = {str(IS_CONTROL).lower()} }}'


def check_eviction(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", "--set", "settings.eviction_threshold_bytes=0", schema=SCHEMA)
    cluster.write_updates("eu-1", *[("MAX", f"best:{index}", index) for index in range(KEY_COUNT)])
    cluster.run_latchdb("schema", "seal", "best", "--yes", "--timeout-seconds", 60, at="eu-1")
    wait_until(lambda: cluster.get_status("eu-1")["cold_key_count"] == KEY_COUNT, 10)
    cold_key_count = cluster.get_status("eu-1")["cold_key_count"]
    return Verdict(cold_key_count == KEY_COUNT, f"{cold_key_count} of {KEY_COUNT} final keys have left memory")


def read_digest(cluster: Cluster, name: str) -> str:
    return json.loads(cluster.run_latchdb("status", "--json", at=name))["digest"]


def check_recovery(cluster: Cluster) -> Verdict:
    options = build_options({"eviction_threshold_bytes": 0, "checkpoint_interval_ms": 300})
    cluster.start_regions("eu", *options, schema='keyspaces.shots.type = "counter"')
    writer_id, totals = create_writer(cluster, "eu-1"), range(1, KEY_COUNT + 1)
    cluster.write_updates("eu-1", *[("INCRBY", f"shots:{total}", total, "DOT", writer_id, total) for total in totals])
    cluster.require_replies(["eu-1"], ("ATLEAST", f"shots:{KEY_COUNT}", KEY_COUNT), 1)
    digests = {read_digest(cluster, "eu-1")}
    cluster.run_latchdb("schema", "seal", "shots", "--yes", "--timeout-seconds", 60, at="eu-1")
    if not wait_until(lambda: all(cluster.get_status(name)["cold_key_count"] == KEY_COUNT for name in EU_NAMES), 10):
        return Verdict(False, "the final counters have not left memory")
    checkpoint_count = cluster.get_counter("eu-2", "checkpoints")

    def has_checkpointed_files() -> bool:
        create_writer(cluster, "eu-1")
        return cluster.get_counter("eu-2", "checkpoints") >= checkpoint_count + 2

    require_equal(wait_until(has_checkpointed_files, 10), True, "checkpoint of eu-2")
    restart_after_kill(cluster, "eu-2")
    cluster.require_readiness(*EU_NAMES)
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.start_replicas("eu-3")
    cluster.require_readiness(*EU_NAMES)
    digests |= {read_digest(cluster, name) for name in EU_NAMES}
    replies = [cluster.execute_command(name, "FINAL", "shots:300", "WAIT", 5000) for name in EU_NAMES]
    cluster.run_latchdb("backup", "shots.backup", at="eu-1")
    cluster.restore_backup("shots.backup", *EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    digests |= {read_digest(cluster, name) for name in EU_NAMES}
    summary = f"there are {len(digests)} digests, expected 1; FINAL shots:300 replies {replies}, expected 300"
    return Verdict(len(digests) == 1 and replies == [300] * 3, summary)


run_checks(check_eviction, check_recovery)

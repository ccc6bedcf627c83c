"""A group without backfill gets no event that a cold tally fired in a cut-off pair before the group was added.

Steps: 20 tallies have 99 of the 100 wins of a prize, and their event IDs move to disk. Of six replicas, partition eu-1
and eu-5. Just after a checkpoint of both, fire the 20 keys there, read their events in the existing group, and kill
both. Add the group "late" with `--no-backfill` at the majority, and write the same 20 keys and one new key there.
Heal, start the pair, and repeat `schema apply` until it succeeds.
Promises: F9, R3, docs/guarantees.md#groups-without-backfill ("includes cut-off replicas that have restarted since").
Expected: group "late" has only the event of the new key.
With CONTROL=1, nothing is evicted.

Tags: wrong
"""

import time

from fault_steps import (
    IS_CONTROL,
    PAIR_NAMES,
    SIX_NAMES,
    heal_without_bytes_in_flight,
    isolate_pair,
    read_events,
    retry_update,
)
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

THRESHOLD = 100
SCHEMA = '[keyspaces.wins]\ntype = "tally"\ntriggers.prize = {{ at_least = 100, groups = [{groups}] }}\n'
OLD_KEYS = [f"wins:old-{index}" for index in range(20)]


def wait_for_checkpoints(cluster: Cluster) -> None:
    old_counts = {name: cluster.get_counter(name, "checkpoints") for name in PAIR_NAMES}

    def has_new_checkpoints() -> bool:
        cluster.execute_command("eu-1", "TALLY", "wins:idle", time.time_ns(), 0)
        return all(cluster.get_counter(name, "checkpoints") > count for name, count in old_counts.items())

    require_equal(wait_until(has_new_checkpoints, 30), True, "checkpoints of the pair")


def check_old_events(cluster: Cluster) -> Verdict:
    options = ["--set", "settings.checkpoint_interval_ms=8000"]
    options += [] if IS_CONTROL else ["--set", "settings.eviction_threshold_bytes=10000"]
    cluster.start_regions("eu", *options, replica_count=6, schema=SCHEMA.format(groups='"early"'))
    cluster.write_updates("eu-1", *[("TALLY", key, match) for key in OLD_KEYS for match in range(THRESHOLD - 1)])
    has_files = IS_CONTROL or wait_until(
        lambda: all(cluster.get_metric(name, "latchdb_cold_files") for name in PAIR_NAMES), 30
    )
    require_equal(has_files, True, "eviction")
    time.sleep(3)
    isolate_pair(cluster)
    retry_update(cluster, "eu-1", "TALLY", "wins:idle", "first")
    wait_for_checkpoints(cluster)
    cluster.write_updates("eu-1", *[("TALLY", key, "last") for key in OLD_KEYS])
    require_equal(len(read_events(cluster, "eu-1", "prize", "early")), len(OLD_KEYS), "events of group early")
    cluster.kill_replicas(*PAIR_NAMES)

    schema_file = cluster.write_file("late.toml", SCHEMA.format(groups='"early", "late"'))
    command = ("schema", "apply", schema_file, "--no-backfill", "--timeout-seconds", 5)
    cluster.try_latchdb(*command, at="eu-2")
    require_equal("late" in cluster.run_latchdb("schema", "show", at="eu-2"), True, "group late at eu-2")
    cluster.write_updates("eu-2", *[("TALLY", key, "later") for key in OLD_KEYS], ("TALLY", "wins:new", 0, THRESHOLD))
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*PAIR_NAMES)
    cluster.require_readiness(*SIX_NAMES)
    require_equal(wait_until(lambda: cluster.try_latchdb(*command, at="eu-2")[0], 40), True, "schema apply")
    keys = [event[0] for event in read_events(cluster, "eu-2", "prize", "late", wait_ms=3000)]
    old_count = len(set(keys) & set(OLD_KEYS))
    summary = f"group late has {old_count} old and {len(keys) - old_count} new events, expected 0 and 1"
    return Verdict(keys == ["wins:new"], summary)


run_checks(check_old_events)

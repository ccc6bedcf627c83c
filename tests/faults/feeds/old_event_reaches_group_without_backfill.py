"""A group without backfill gets no event that fired in a cut-off pair before the group was added.

Steps: of six replicas, partition eu-1 and eu-5. Fire 20 keys there, read their events in the existing group, and kill
both. Add the group "late" with `--no-backfill` at the majority, and raise the same 20 keys and one new key there. Heal,
start the pair, and repeat `schema apply` until it succeeds.
Control: the pair is not killed.
Promise: F9, and docs/cli.md#schema: without backfill, keys that have already fired are not delivered.
Expected: group "late" has only the event of the new key.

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

SCHEMA = '[keyspaces.best]\ntype = "max"\ntriggers.scored = {{ at_least = 1, groups = [{groups}] }}\n'
OLD_KEYS = [f"best:old-{index}" for index in range(20)]


def check_old_events(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6, schema=SCHEMA.format(groups='"early"'))
    isolate_pair(cluster)
    retry_update(cluster, "eu-1", "MAX", "best:idle", 0)
    time.sleep(2)
    cluster.write_updates("eu-1", *[("MAX", key, 1) for key in OLD_KEYS])
    require_equal(len(read_events(cluster, "eu-1", "scored", "early")), len(OLD_KEYS), "events of group early")
    if not IS_CONTROL:
        cluster.kill_replicas(*PAIR_NAMES)

    schema_file = cluster.write_file("late.toml", SCHEMA.format(groups='"early", "late"'))
    command = ("schema", "apply", schema_file, "--no-backfill", "--timeout-seconds", 5)
    cluster.try_latchdb(*command, at="eu-2")
    require_equal("late" in cluster.run_latchdb("schema", "show", at="eu-2"), True, "group late at eu-2")
    cluster.write_updates("eu-2", *[("MAX", key, 2) for key in [*OLD_KEYS, "best:new"]])
    heal_without_bytes_in_flight(cluster)
    if not IS_CONTROL:
        cluster.start_replicas(*PAIR_NAMES)
    cluster.require_readiness(*SIX_NAMES)
    require_equal(wait_until(lambda: cluster.try_latchdb(*command, at="eu-2")[0], 40), True, "schema apply")
    keys = [event[0] for event in read_events(cluster, "eu-2", "scored", "late", wait_ms=3000)]
    old_count = len(set(keys) & set(OLD_KEYS))
    summary = f"group late has {old_count} old and {len(keys) - old_count} new events, expected 0 and 1"
    return Verdict(keys == ["best:new"], summary)


run_checks(check_old_events)

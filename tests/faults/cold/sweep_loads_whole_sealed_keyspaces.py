"""A new group with backfill on sealed keyspaces keeps every replica below its memory limit.

Steps: with memory_limit_bytes = 16 MiB, write six seasons of 500 sets of 18 KB, and run `schema seal` on each. They move
to disk. Add a trigger with `--backfill` to each season, whose consumer has not started. With CONTROL=1, each key gets a
`SEAL` before the seal of its keyspace.
Promises: R1, R3, F10.
Expected: every store stays below the limit, and a new key of another keyspace is accepted.

Tags: crash
"""

import os
import time

from convergence import IS_CONTROL, build_options, write_with_retries
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

MEMORY_LIMIT_BYTES, SEASON_COUNT, KEY_COUNT, STEP_KEY_COUNT, MEMBER_COUNT = 16 << 20, 6, 500, 50, 18


def build_schema(has_triggers: bool) -> str:
    lines = ["[keyspaces.live]", 'type = "set"']
    for season in range(SEASON_COUNT):
        lines += [f"[keyspaces.season_{season}]", 'type = "set"', "sealable = true"]
        if has_triggers:
            lines.append(f'triggers.done_{season} = {{ outcome = "sealed", groups = ["archive"] }}')
    return "\n".join(lines)


def get_store_bytes(cluster: Cluster) -> list[int]:
    return [cluster.get_status(name)["memory_bytes"] for name in EU_NAMES]


def is_below_limit(cluster: Cluster) -> bool:
    return max(get_store_bytes(cluster)) < 0.88 * MEMORY_LIMIT_BYTES


def check_backfill(cluster: Cluster) -> Verdict:
    options = build_options({"memory_limit_bytes": MEMORY_LIMIT_BYTES})
    cluster.start_regions("eu", "--no-proxy", *options, schema=build_schema(has_triggers=False))
    connection = cluster.open_session("eu-1")
    for season in range(SEASON_COUNT):
        keys = [f"season_{season}:{index}" for index in range(KEY_COUNT)]
        for start in range(0, KEY_COUNT, STEP_KEY_COUNT):
            step_keys = keys[start : start + STEP_KEY_COUNT] * MEMBER_COUNT
            write_with_retries(connection, [("SADD", key, os.urandom(1000)) for key in step_keys])
        if IS_CONTROL:
            write_with_retries(connection, [("SEAL", key) for key in keys])
        cluster.run_latchdb("schema", "seal", f"season_{season}", "--yes", at="eu-1")
    require_equal(wait_until(lambda: is_below_limit(cluster), 20), True, "eviction of the sealed keyspaces")
    path = cluster.write_file("triggers.toml", build_schema(has_triggers=True))
    cluster.run_latchdb("schema", "apply", path, "--backfill", at="eu-1")
    time.sleep(5)
    has_evicted = wait_until(lambda: is_below_limit(cluster), 20)
    replies = [cluster.execute_command(name, "SADD", "live:ada", name) for name in EU_NAMES]
    summary = (
        f"the stores have {[size >> 20 for size in get_store_bytes(cluster)]} MiB, expected less than "
        f"{MEMORY_LIMIT_BYTES >> 20}, and a new key of another keyspace gets {replies}"
    )
    return Verdict(has_evicted, summary)


run_checks(check_backfill)

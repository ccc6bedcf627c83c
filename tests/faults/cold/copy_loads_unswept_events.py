"""A replica that copies the state during the backfill of a new group returns below its memory limit.

Steps: under a memory limit of 24 MiB, fill 500,000 rounds, which move to disk. Add a trigger with `--backfill`, whose
consumer has not started. Restart eu-3 with an empty disk, and write a new key of another keyspace there. CONTROL=1 adds
no trigger.
Promises: G9, R3, R1, O23. Expected: the store of eu-3 returns below the limit, as at its peers, and accepts the key.

Tags: crash
"""

import os

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

MEMORY_LIMIT_BYTES = 24 << 20
KEY_COUNT, KEYS_PER_IMPORT = 500_000, 20_000
SCHEMA = '[keyspaces.badges]\ntype = "set"\n[keyspaces.rounds]\ntype = "slots(1)"\n'
TRIGGER = 'triggers.done = { outcome = "sealed", groups = ["archive"] }\n'


def get_store_bytes(cluster: Cluster) -> list[int]:
    return [cluster.get_status(name).get("memory_bytes", MEMORY_LIMIT_BYTES) for name in EU_NAMES]


def wait_for_eviction(cluster: Cluster, fraction: float) -> bool:
    return wait_until(lambda: max(get_store_bytes(cluster)) < fraction * MEMORY_LIMIT_BYTES, timeout_seconds=20)


def check_repair(cluster: Cluster) -> Verdict:
    # The low threshold leaves room for the events of the keys that are still in memory when the group is added.
    settings = (f"memory_limit_bytes={MEMORY_LIMIT_BYTES}", f"eviction_threshold_bytes={MEMORY_LIMIT_BYTES // 8}")
    options = [option for setting in settings for option in ("--set", f"settings.{setting}")]
    cluster.start_regions("eu", *options, schema=SCHEMA)
    for start in range(0, KEY_COUNT, KEYS_PER_IMPORT):
        rows = "".join(f"rounds:{name},0,ada\n" for name in range(start, start + KEYS_PER_IMPORT))
        cluster.run_latchdb("import", cluster.write_file("rows.csv", "key,index,value\n" + rows), at="eu-1")
    require_equal(wait_for_eviction(cluster, 0.4), True, "every store below 40% of the limit after the import")
    if os.environ.get("CONTROL") != "1":
        path = cluster.write_file("group.toml", SCHEMA + TRIGGER)
        cluster.run_latchdb("schema", "apply", path, "--backfill", at="eu-1")
    require_equal(wait_for_eviction(cluster, 0.9), True, "every store below 90% of the limit before the repair")

    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.start_replicas("eu-3")
    cluster.require_replies(["eu-3"], ("FINAL", f"rounds:{KEY_COUNT - 1}"), ["ada"])
    has_evicted = wait_for_eviction(cluster, 0.9)
    replies = [cluster.execute_command(name, "SADD", f"badges:{name}", "gold") for name in EU_NAMES]
    return Verdict(
        has_evicted,
        f"after the repair of eu-3, the stores have {[size >> 20 for size in get_store_bytes(cluster)]} MiB under a "
        f"limit of {MEMORY_LIMIT_BYTES >> 20}, and a new key of another keyspace gets {replies}",
    )


run_checks(check_repair)

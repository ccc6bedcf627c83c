"""A drop changes no shard while one has a pending event. Afterwards the trigger never fires, and its name is never used again.

Steps: on two shards, a mistyped trigger fires for one key of shard 1. Try to drop it, acknowledge the event, and drop it while a `FEED`
waits. Drop a group of another trigger with `--discard-events`. Send further wins, restore a backup, and define the trigger again.
Promise: Q50.
Expected: the first drop fails everywhere. Then the feeds reply `RETIRED`, the other group keeps its event IDs, and the name is refused.

Tags: wrong, no_control
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Verdict, run_checks
from resp import Error
from sharded_cluster import Shards, restore_shards, start_shards

SCHEMA = """
[keyspaces.wins]
type = "tally"
triggers.mistyped = { at_least = 1, groups = ["payer"] }
triggers.prize = { at_least = 1, groups = ["payer", "analytics"] }
"""
CORRECTED_SCHEMA = 'keyspaces.wins = { type = "tally", triggers.mistyped = { at_least = 100, groups = ["payer"] } }'


def list_feed_replies(shards: Shards, trigger: str, group: str, wait_ms: int = 0) -> list[object]:
    return [
        shards.cluster.execute_command(name, "FEED", trigger, group, "SHARD", shard, 2, "WAIT", wait_ms)
        for shard, name in enumerate(shards.first_names)
    ]


def check_drop(cluster: Cluster) -> Verdict:
    shards, retired = start_shards(cluster, 2, schema=SCHEMA), [Error("RETIRED")] * 2
    key, name = shards.build_key("wins:#", 1), shards.first_names[0]
    shards.write_updates(("TALLY", key, "match-1"))
    is_dropped, output = cluster.try_latchdb("schema", "drop-trigger", "mistyped", "--yes", at=name)
    checks = {
        "refusal": not is_dropped and "1 for group" in output and "nothing was changed" in output,
        "unchanged shards": len(shards.read_events("mistyped", "payer")) == 1,
    }
    events = shards.read_events("prize", "payer")

    shards.write_updates(("FEEDACK", "mistyped", "payer", key))
    with ThreadPoolExecutor() as pool:
        started_at, waiting = time.monotonic(), pool.submit(list_feed_replies, shards, "mistyped", "payer", 20_000)
        cluster.run_latchdb("schema", "drop-trigger", "mistyped", "--yes", at=name)
        checks["waiting feed"] = waiting.result() == retired and time.monotonic() - started_at < 15
    cluster.run_latchdb("schema", "drop-group", "prize", "analytics", "--yes", "--discard-events", at=name)
    checks["repetition"] = "No changes" in cluster.run_latchdb("schema", "drop-trigger", "mistyped", "--yes", at=name)
    checks["acknowledgement"] = shards.execute_command("FEEDACK", "prize", "analytics", key) == Error("RETIRED")
    shards.write_updates(("TALLY", key, "match-2"))

    cluster.run_latchdb("backup", "dropped.backup", at=name)
    shards = restore_shards(cluster, "dropped.backup", 2, "--regions", "eu")
    checks["restored feeds"] = all(
        list_feed_replies(shards, *feed) == retired for feed in [("mistyped", "payer"), ("prize", "analytics")]
    )
    checks["other group"] = shards.read_events("prize", "payer") == events and len(events) == 1
    schema_path = cluster.write_file("corrected.toml", CORRECTED_SCHEMA)
    is_applied, output = cluster.try_latchdb("schema", "apply", schema_path, "--backfill", at=shards.first_names[0])
    checks["reserved name"] = not is_applied and "was dropped" in output
    return Verdict(all(checks.values()), str(checks))


run_checks(check_drop)

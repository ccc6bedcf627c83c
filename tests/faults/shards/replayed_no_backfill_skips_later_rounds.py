"""After a restore of two shards, a group without backfill receives the rounds that followed it in the lost cluster.

Steps: take a backup. Fill a round in shard 0, add an `outcome` trigger with `--no-backfill`, and fill a later round in each shard.
Nobody consumes their events. Restore the backup, and follow docs/backup.md#restore: replay the first round, repeat the `schema apply`
with `--earlier-updates-replayed`, replay the later rounds, and run `accept-loss`. Then repeat the `schema apply` once more.
CONTROL=1 fills the first round before the backup, so it is final in the restored cluster.
Promises: F9 (a group without backfill misses no new event), H4, and docs/backup.md#restore.
Expected: the restored feeds have the events of both later rounds.

Tags: loss
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import Shards, restore_shards, start_shards

SCHEMA = '[keyspaces.rounds]\ntype = "slots(1)"\n'
TRIGGER = 'triggers.decided = { outcome = "decided", groups = ["payer"] }\n'
APPLY = ("schema", "apply", "trigger.toml", "--no-backfill", "--timeout-seconds", 8)


def wait_for_event_keys(shards: Shards, expected_keys: list[str]) -> list[str]:
    def list_event_keys() -> list[str]:
        return [event[0] for event in shards.read_events("decided", "payer")]

    wait_until(lambda: list_event_keys() == expected_keys, 5)
    return list_event_keys()


def check_events(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SCHEMA)
    name = shards.first_names[0]
    cluster.write_file("trigger.toml", SCHEMA + TRIGGER)
    early_fill = ("FILL", shards.build_key("rounds:{early-#}", 0), 0, "ada")
    later_keys = sorted(shards.build_key("rounds:{later-#}", shard) for shard in range(2))
    later_fills = [("FILL", key, 0, "bob") for key in later_keys]
    if IS_CONTROL:
        shards.write_updates(early_fill)
        cluster.require_replies([name], ("FINAL", early_fill[1]), ["ada"])
    cluster.run_latchdb("backup", "daily.backup", at=name)
    shards.write_updates(early_fill)
    cluster.run_latchdb(*APPLY, at=name)
    shards.write_updates(*later_fills)
    require_equal(wait_for_event_keys(shards, later_keys), later_keys, "events before the restore")

    shards = restore_shards(cluster, "daily.backup", 2, "--regions", "eu")
    shards.write_updates(early_fill)
    has_applied, output = cluster.try_latchdb(*APPLY, "--earlier-updates-replayed", at=name)
    shards.write_updates(*later_fills)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=name)
    cluster.run_latchdb(*APPLY, at=name)
    keys = wait_for_event_keys(shards, later_keys)
    summary = f"schema apply succeeded: {has_applied} ({output[-180:]}); the feeds have {keys}, expected {later_keys}"
    return Verdict(keys == later_keys, summary)


run_checks(check_events)

"""The steps after `restore --fallback-backup` work if the other shard has retired a keyspace since the fallback backup.

Both checks take a backup of two shards, change the schema, lose shard 1, and restore as docs/shards.md#back-up-and-restore-shards says.
1. A `schema apply` adds `cups`, and `season` of the same file is retired later. After the restore, repeat that `schema apply` with the
   file as it was then, and replay a round of `cups` in shard 1.
2. `schema rotate` creates and retires a period. After the restore and `accept-loss`, rotate again, and send a late match of that period
   to shard 1. A connector retries `ERR` for an unknown keyspace without limit, and applies none of the message's other updates.
CONTROL=1 retires neither keyspace before the restore.
Promises: H9, H11, docs/backup.md#restore, and docs/data-modelling.md#keyspaces-that-recur.
Expected: the round gets `OK`, and the late match gets `RETIRED`.

Tags: promise
"""

import datetime
import json

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from resp import Error
from sharded_cluster import Shards, start_shards, wait_for_routes

SCHEMA = '[keyspaces]\nwins = { type = "tally" }\nseason = { type = "max" }\n'
NAME = "eu-s0-1"


def restore_with_fallback(shards: Shards) -> Shards:
    cluster, lines = shards.cluster, []
    cluster.kill_replicas(*shards.list_names(1))
    cluster.run_latchdb("backup", "partial.backup", "--allow-incomplete", "--timeout-seconds", 3, at=NAME)
    cluster.stop_processes()
    for name, replica in cluster.replicas.items():
        fields = {field: replica[field] for field in ("name", "region", "failure_group", "shard")}
        fields |= {f"{listener}_address": cluster.allocate_address() for listener in ("resp", "http", "peer")}
        lines += ["[[replicas]]", *(f"{field} = {json.dumps(value)}" for field, value in fields.items())]
        replica |= {**fields, "config_file": cluster.directory / f"restored/replicas/{name}/latchdb.toml"}
    options = ("--topology", cluster.write_file("topology.toml", "\n".join(lines)), "--output-directory", "restored")
    cluster.run_latchdb("restore", "partial.backup", "--fallback-backup", "daily.backup", *options, "--insecure")
    cluster.start_replicas(*cluster.replicas)
    cluster.require_readiness(*cluster.replicas)
    return wait_for_routes(cluster, 2)


def check_repeated_apply(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SCHEMA)
    cluster.run_latchdb("backup", "daily.backup", at=NAME)
    arguments = ("schema", "apply", cluster.write_file("cups.toml", SCHEMA + 'cups = { type = "slots(1)" }\n'))
    cluster.run_latchdb(*arguments, at=NAME)
    fill = ("FILL", shards.build_key("cups:{#}", 1), 0, "ada")
    shards.write_updates(fill)
    if not IS_CONTROL:
        cluster.run_latchdb("schema", "retire", "season", "--yes", at=NAME)
    shards = restore_with_fallback(shards)
    has_applied, output = cluster.try_latchdb(*arguments, at=NAME)
    reply = shards.execute_command(*fill)
    return Verdict(reply == "OK", f"schema apply succeeded: {has_applied} ({output}); the replayed FILL gets {reply}")


def check_rotation(cluster: Cluster) -> Verdict:
    shards, today = start_shards(cluster, 2, schema=SCHEMA), datetime.datetime.now(datetime.UTC).date()
    path = cluster.write_file("quests.toml", '[keyspaces."quests_{period}"]\ntype = "tally(3)"\n')

    def rotate_schema(days_ago: int, grace_hours: int) -> None:
        time = f"{today - datetime.timedelta(days_ago)}T00:00:00Z"
        options = ("--period", "day", "--grace-hours", grace_hours, "--time", time, "--allow-gap")
        cluster.run_latchdb(
            "schema", "rotate", path, *options, "--witness-address", cluster.get_address("eu-s0-2"), at=NAME
        )

    rotate_schema(6, 24)
    cluster.run_latchdb("backup", "daily.backup", at=NAME)
    rotate_schema(1, 1000 if IS_CONTROL else 24)
    shards = restore_with_fallback(shards)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=NAME)
    rotate_schema(0, 24)
    key = shards.build_key(f"quests_{today - datetime.timedelta(4)}:{{#}}", 1)
    reply = shards.execute_command("TALLY", key, "match-1")
    return Verdict(
        reply == Error("RETIRED"), f"after a successful rotation, TALLY {key} gets {reply}, expected RETIRED"
    )


run_checks(check_repeated_apply, check_rotation)

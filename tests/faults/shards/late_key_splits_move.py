"""A move that one shard cannot finish leaves the keyspace usable under one name in all shards.

Steps: move a `tally(2)` to a `tally(5)`. Once shard 0 refuses updates, let a key of shard 1 reach the old cap. Repeat the
command, or else run `cancel-move`. CONTROL=1 leaves that key below the cap.
Promise: O12, H4.
Expected: both shards accept updates to the source, or both to the destination.

Tags: hang
"""

from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import start_shards


def check_move(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, "eu,us", "--round-trip-ms", 100, schema='keyspaces.old.type = "tally(2)"')
    names, at = [shards.build_key("{#}", shard) for shard in (0, 1)], shards.first_names[0]
    shards.write_updates(*(("TALLY", f"old:{name}", "match-1") for name in names))
    schema_path = cluster.write_file("moved.toml", 'keyspaces.new.type = "tally(5)"')
    arguments = ("schema", "move", "old", "new", "--schema", schema_path, "--yes")
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.try_latchdb, *arguments, at=at)
        has_begun = wait_until(lambda: shards.execute_command("TALLY", f"old:{names[0]}", "match-1") != "OK", 20)
        require_equal(has_begun, True, "a refusal by shard 0")
        shards.execute_command("TALLY", f"old:{names[1]}", "match-1" if IS_CONTROL else "match-2")
    if not cluster.try_latchdb(*arguments, at=at)[0]:
        cluster.try_latchdb("schema", "cancel-move", "old", at=at)
    replies = {
        keyspace: [shards.execute_command("TALLY", f"{keyspace}:{name}", "match-3") for name in names]
        for keyspace in ("old", "new")
    }
    return Verdict(["OK", "OK"] in replies.values(), f"the two shards reply {replies}")


run_checks(check_move)

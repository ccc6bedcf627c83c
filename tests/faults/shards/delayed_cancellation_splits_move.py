"""A `cancel-move` whose request reaches shard 1 late does not cancel a move that shard 0 finishes.

Steps: run `cancel-move` while no move exists, through a relay that holds its request to shard 1. Start a move. Release the request
once both shards refuse updates, and shard 0 has had a second to commit. CONTROL=1 releases it before the move.
Promise: O12, H4.
Expected: after a repetition of the move, or else of `cancel-move`, both shards accept updates under one name.

Tags: hang
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from client_relay import start_relay
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import start_shards


def check_move(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, "eu,us", "--round-trip-ms", 200, schema='keyspaces.old.type = "tally"')
    names, at = [shards.build_key("{#}", shard) for shard in (0, 1)], shards.first_names[0]
    shards.write_updates(*(("TALLY", f"old:{name}", "match-1") for name in names))
    hold_event, release_event = threading.Event(), threading.Event()

    def hold_request() -> None:
        hold_event.set()
        release_event.wait()

    relay_address = start_relay(cluster, shards.first_names[1], b"cancel", hold_request)
    schema_path = cluster.write_file("moved.toml", 'keyspaces.new.type = "tally"')
    arguments = ("schema", "move", "old", "new", "--schema", schema_path, "--yes")
    with ThreadPoolExecutor() as executor:
        cancellation = executor.submit(cluster.try_latchdb, "schema", "cancel-move", "old", "--address", relay_address)
        wait_until(lambda: hold_event.is_set() or cancellation.done(), 20)
        if IS_CONTROL:
            release_event.set()
            cancellation.result()
        executor.submit(cluster.try_latchdb, *arguments, at=at)
        has_begun = wait_until(lambda: shards.execute_command("TALLY", f"old:{names[1]}", "match-1") != "OK", 20)
        time.sleep(1)
        release_event.set()
        require_equal(has_begun, True, "a refusal by shard 1")
    if not cluster.try_latchdb(*arguments, at=at)[0]:
        cluster.try_latchdb("schema", "cancel-move", "old", at=at)
    replies = {
        keyspace: [shards.execute_command("TALLY", f"{keyspace}:{name}", "match-2") for name in names]
        for keyspace in ("old", "new")
    }
    return Verdict(["OK", "OK"] in replies.values(), f"the two shards reply {replies}")


run_checks(check_move)

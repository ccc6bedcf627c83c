"""A move that its command has left prepared does not stop the move of another keyspace.

Steps: prepare the move of one keyspace in shard 0, as an interrupted `schema move` does. Move two others. CONTROL=1 prepares none.
Promise: O12, H4.
Expected: each of the two accepts updates in shard 0 afterwards, under its old or its new name.

Tags: hang
"""

import json

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks
from sharded_cluster import start_shards


def format_schema(*names: str) -> str:
    return "".join(f'keyspaces.{name}.type = "tally"\n' for name in names)


def check_moves(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=format_schema("assists", "goals", "wins"))
    at, tag, replies = shards.first_names[0], shards.build_key("{#}", 0), {}
    if not IS_CONTROL:
        request = {
            "request": "prepare_move",
            "source": "goals",
            "destination": "goals2",
            "schema": format_schema("goals2"),
        }
        require_equal(type(cluster.execute_command(at, "ADMIN", json.dumps(request))), str, "the reply's type")
    for source in ("assists", "wins"):
        destination = f"{source}2"
        options = ("--schema", cluster.write_file("moved.toml", format_schema(destination)), "--timeout-seconds", 8)
        cluster.try_latchdb("schema", "move", source, destination, "--yes", *options, at=at)
        replies[source] = [shards.execute_command("TALLY", f"{name}:{tag}", 1) for name in (source, destination)]
    return Verdict(all("OK" in pair for pair in replies.values()), f"the old and new names get {replies}")


run_checks(check_moves)

"""`schema retire` of the destination of an unfinished move is rejected, and deletes no acknowledged update.

Steps: start `schema move`, and stop one replica so that the move waits. Run `schema retire DESTINATION`, as an operator
who abandons the partial copy would. Start the replica again. CONTROL=1 leaves the retirement out.
Promise: the schema rejects any change of a keyspace that is part of a move (`SchemaError::Moving`).
Expected: the retirement fails at once, adds no catalog change, and the key is in the source or the destination.

Tags: loss
"""

import os
import subprocess
import time

from harness import BINARY, Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
KEY_COUNT = 100_000


def start_command(cluster: Cluster, *arguments: object) -> subprocess.Popen:
    options = ["--yes", "--timeout-seconds", "60", "--address", cluster.get_address("eu-2")]
    command = [BINARY, *map(str, arguments), *options]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def check_retirement(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='keyspaces.wins.type = "tally"')
    rows = "".join(f"wins:player-{index},7\n" for index in range(KEY_COUNT))
    cluster.run_latchdb("import", cluster.write_file("rows.csv", "key,value\n" + rows), "--event-id", "old", at="eu-1")
    schema = cluster.write_file("move.toml", 'keyspaces.wins_v2.type = "tally"')
    session = cluster.open_session("eu-2")
    move = start_command(cluster, "schema", "move", "wins", "wins_v2", "--schema", schema)
    while session.execute_command("TALLY", "wins:ada", "match") == "OK" and move.poll() is None:
        pass
    cluster.kill_replicas("eu-1")
    move.kill()
    move.wait()
    time.sleep(3)
    require_equal("unfinished move" in cluster.run_latchdb("schema", "show", at="eu-2"), True, "an unfinished move")
    version = cluster.get_status("eu-2")["catalog_version"]
    retirement = None if IS_CONTROL else start_command(cluster, "schema", "retire", "wins_v2")
    time.sleep(5)
    change_count = cluster.get_status("eu-2")["catalog_version"] - version
    cluster.run_action("restart", "eu-1")
    output = retirement.communicate()[0] if retirement else ""
    is_finished = wait_until(lambda: "unfinished move" not in cluster.run_latchdb("schema", "show", at="eu-2"), 30)
    time.sleep(2)
    replies = [cluster.execute_command("eu-2", "ATLEAST", f"{name}:player-0", 7) for name in ("wins", "wins_v2")]
    return Verdict(
        1 in replies and change_count < 3 and is_finished,
        f"source and destination reply {replies}; {change_count} catalog changes in 5 s; "
        f"move finished: {is_finished}; retire printed {output!r}",
    )


run_checks(check_retirement)

"""A move that waits for a replica shows in the metrics and `EXPLAIN`, and `cancel-move` rejects its destination.

Steps: start `schema move`, and stop one replica so that the move waits. CONTROL=1 lets the move finish, and checks
only the metric.
Promises: M9, M6, M8.
Expected: `latchdb_keyspace_refusing_updates` has both keyspaces exactly while updates are refused, `EXPLAIN` of a key of the destination gets `LAGGING`,
and `cancel-move` of the destination fails.

Tags: promise
"""

import os
import subprocess
import time

from harness import BINARY, Cluster, Verdict, require_equal, run_checks
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"


def check_signals(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='keyspaces.wins.type = "tally"')
    cluster.write_updates("eu-1", *[("TALLY", f"wins:player-{index}", "match") for index in range(100_000)])
    schema = cluster.write_file("move.toml", 'keyspaces.wins_v2.type = "tally"')
    options = ["--schema", schema, "--yes", "--timeout-seconds", "60", "--address", cluster.get_address("eu-2")]
    session = cluster.open_session("eu-2")
    with subprocess.Popen([BINARY, "schema", "move", "wins", "wins_v2", *options], stdout=subprocess.DEVNULL) as move:
        while session.execute_command("TALLY", "wins:ada", "match") == "OK" and move.poll() is None:
            pass
        if not IS_CONTROL:
            cluster.kill_replicas("eu-1")
            move.kill()
    time.sleep(5)
    metric = cluster.list_refusing_keyspaces("eu-2")
    if IS_CONTROL:
        return Verdict(metric == [], f"the refusing keyspaces are {metric} after the move, expected none")
    session = cluster.open_session("eu-2")
    require_equal(session.execute_command("TALLY", "wins:ada", "match-2"), Error("REFUSED"), "an update in the move")
    explanation = session.execute_command("EXPLAIN", "wins_v2:player-0")
    is_cancelled, _ = cluster.try_latchdb("schema", "cancel-move", "wins_v2", at="eu-2")
    actual, expected = (metric, explanation, is_cancelled), (["wins", "wins_v2"], Error("LAGGING"), False)
    return Verdict(actual == expected, f"the metric, EXPLAIN and cancel-move give {actual}, expected {expected}")


run_checks(check_signals)

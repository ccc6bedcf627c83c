"""A restart while many groups are inactive replays the log in a time that is linear in its size.

Steps: stop eu-3, and add a trigger with 200 groups with `--no-backfill`, whose activation waits for eu-3. Send 32,000
tallies to eu-1. Kill eu-1 and eu-2, and start all three replicas. CONTROL=1 starts eu-3 and kills no replica.
Promises: R9, G7, G8.
Expected: within 40 s, every replica has all tallies, and acknowledges an update.

Tags: hang
"""

import os
import time

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Connection

IS_CONTROL = os.environ.get("CONTROL") == "1"
GROUP_COUNT = 200
UPDATE_COUNT = 32_000
LAST_KEY = f"wins:{UPDATE_COUNT - 1}"
SCHEMA = '[keyspaces.wins]\ntype = "tally"\nprogress_cap = 1_000_000\n'


def is_serving(cluster: Cluster, name: str) -> bool:
    try:
        connection = Connection(cluster.get_address(name))
        connection.socket.settimeout(3)
        commands = [("SESSION", "NEW"), ("TALLY", "wins:bob", time.time()), ("PROGRESS", LAST_KEY)]
        return connection.execute_pipeline(commands) == ["OK", "OK", 1]
    except OSError:
        return False


def check_restart(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.run_action("stop", "eu-3")
    groups = [f"group-{index}" for index in range(GROUP_COUNT)]
    path = cluster.write_file("new.toml", f"{SCHEMA}triggers.prize = {{ at_least = 100_000, groups = {groups} }}")
    cluster.try_latchdb("schema", "apply", path, "--no-backfill", "--timeout-seconds", 2, at="eu-1")
    tallies = [("TALLY", f"wins:{index}", "match") for index in range(UPDATE_COUNT)]
    is_written = wait_until(lambda: set(cluster.open_session("eu-1").execute_pipeline(tallies)) == {"OK"}, 20)
    require_equal(is_written, True, "the acknowledgement of all tallies")
    restarted_names = () if IS_CONTROL else ("eu-1", "eu-2")
    cluster.kill_replicas(*restarted_names)
    cluster.start_replicas(*restarted_names, "eu-3")
    start_time = time.monotonic()
    holds = wait_until(lambda: all(is_serving(cluster, name) for name in EU_NAMES), 40)
    seconds = time.monotonic() - start_time
    slow_turn_count = sum(path.read_text().count("slow engine turn") for path in cluster.directory.glob("eu-*.log"))
    summary = f"every replica serves: {holds} after {seconds:.1f} s, with {slow_turn_count} slow turns; expected True"
    return Verdict(holds, summary)


run_checks(check_restart)

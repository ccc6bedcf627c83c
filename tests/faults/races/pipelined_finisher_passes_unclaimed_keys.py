"""A session's finisher ranks after the keys that it has finished across a partition, and has read as finished since the heal.

Steps: the race has `at_least = 2` and `first = 20000`. While eu is cut off from us, one session gives each of 20,000 keys a win in eu,
and then another in us. After the heal, it waits at eu-1 until the last of those keys has 2. It then pipelines the finisher of
wins:late and a win of another key. With CONTROL=1, the finisher is sent alone.
Promises: Q29 (a split key finishes at the heal), Q34, G4. Expected: wins:late gets no position, as with release 0.4.0.

Tags: wrong
"""

import time
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from upgrade_support import list_race_positions

KEY_COUNT = 20_000
SCHEMA = f"""
[keyspaces.wins]
type = "tally"
triggers.race = {{ at_least = 2, first = {KEY_COUNT}, groups = ["payer"] }}
"""


def check_position(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.run_action("partition", "eu", "us")
    time.sleep(3)
    token, keys = "NEW", [f"wins:{index}" for index in range(KEY_COUNT)]
    for name in ("eu-1", "us-1"):
        connection = cluster.open_session(name)
        replies = connection.execute_pipeline([("SESSION", token), *[("TALLY", key, name) for key in keys]])
        require_equal(set(replies), {"OK"}, f"the replies at {name}")
        token = connection.execute_command("SESSION")
    connection = cluster.open_session("eu-1")
    connection.execute_command("SESSION", token)
    updates = [("TALLY", "wins:late", "match", 2), *[("TALLY", "wins:other", "match")] * (not IS_CONTROL)]
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_action, "heal")
        deadline = time.monotonic() + 20
        while connection.execute_command("ATLEAST", keys[-1], 2, "WAIT", 2000) != 1:
            require_equal(time.monotonic() < deadline, True, f"both wins of {keys[-1]} at eu-1 within 20 s")
        require_equal(set(connection.execute_pipeline(updates)), {"OK"}, "the replies after the heal")
    is_decided = wait_until(lambda: len(list_race_positions(cluster, "eu-1")) == KEY_COUNT, 30)
    require_equal(is_decided, True, f"{KEY_COUNT} positions")
    positions = list_race_positions(cluster, "eu-1")
    losers = [key for key in keys if key not in positions]
    summary = f"wins:late has the position {positions.get('wins:late')}, expected none, and {losers} have none"
    return Verdict("wins:late" not in positions, summary)


run_checks(check_position)

"""If a link fails again just after a state delta, the sessions of the region can still query.

Steps: cut region eu off, while ap writes 7 MB and us 100 MB. Reconnect eu to us alone. Once eu has installed a state
delta, cut it off again. At each replica of eu, start a new session, write a key, and query that key.
Promise: G14. While a region is cut off, updates and thresholds continue.
Expected: within 20 s, every replica of eu answers the threshold of a new session.
With CONTROL=1, the second cut begins 25 s later.

Tags: hang
"""

import os
import time

from convergence import query_own_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Reply

SCHEMA = """
[keyspaces]
wins = { type = "tally(100)" }
best = { type = "max" }
"""
IS_CONTROL = os.environ.get("CONTROL") == "1"
KEYS = [f"best:{os.urandom(500).hex()}" for _ in range(100)]
TIMEOUT_SECONDS = 20


def write_backlog(cluster: Cluster, name: str, batch_count: int, key_count: int) -> None:
    """Writes about 1 kB for each key in each batch."""
    connection = cluster.open_session(name)
    for _ in range(batch_count):
        replies = connection.execute_pipeline([("MAX", key, time.monotonic_ns()) for key in KEYS[:key_count]])
        require_equal(set(replies), {"OK"}, f"MAX at {name}")


def check_sessions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", "--round-trip-ms", 200, "--loss-percent", 4, schema=SCHEMA)
    time.sleep(2)
    cluster.run_action("partition", "eu", "us,ap")
    time.sleep(2.5)
    write_backlog(cluster, "ap-1", batch_count=350, key_count=20)
    write_backlog(cluster, "us-1", batch_count=1000, key_count=100)
    time.sleep(8)
    cluster.run_action("partition", "eu", "ap")
    wait_until(lambda: any(cluster.get_counter(name, "state_deltas") for name in EU_NAMES), 30)
    time.sleep(25 if IS_CONTROL else 0)
    cluster.run_action("partition", "eu", "us,ap")
    time.sleep(4)
    replies: list[Reply] = []

    def refresh_replies() -> bool:
        replies[:] = [query_own_update(cluster, name) for name in EU_NAMES]
        return replies == [1, 1, 1]

    is_answered = wait_until(refresh_replies, TIMEOUT_SECONDS)
    return Verdict(
        is_answered,
        f"during the second cut, new sessions in eu got {replies} for their own update; expected 1 at every replica",
    )


run_checks(check_sessions, check_sessions)  # One cluster misses the critical moment in about a quarter of the runs.

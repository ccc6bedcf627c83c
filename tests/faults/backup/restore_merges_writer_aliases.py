"""After a restore into fewer regions, the replay of an increment that the backup contains does not count again.

Steps: with regions eu, us and ap, one writer of ap increments a counter whose home is eu (dot 1), and one whose home is
us (dots 2 and 3). Retire the keyspace of us, take a backup, and restore it into eu and ap. Replay dot 1, as
docs/backup.md#restore says. CONTROL=1 restores into all three regions.
Promises: G6, Q6, Q7, O15. Expected: DUPLICATE or OK, and the counter stays at 60.

Tags: wrong
"""

import os

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

AP_NAMES = ("ap-1", "ap-2", "ap-3")
SCHEMA = """
[keyspaces]
points_eu = { type = "counter", home_region = "eu", progress_cap = 1000 }
points_us = { type = "counter", home_region = "us", progress_cap = 1000 }
"""
TRANSIENT_ERRORS = [Error(code) for code in ("REFUSED", "UNKNOWN", "WRONGREGION", "UNREACHABLE", "OVERLOADED")]


def send_with_retries(cluster: Cluster, *command: object) -> object:
    """Sends `command` to ap-1 until its reply is not a transient error."""
    replies = []

    def send_attempt() -> bool:
        replies.append(cluster.execute_command("ap-1", *command))
        return replies[-1] not in TRANSIENT_ERRORS

    require_equal(wait_until(send_attempt, 30), True, f"a lasting reply to {command}")
    return replies[-1]


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", schema=SCHEMA)
    writer_id = send_with_retries(cluster, "WRITER")
    increments = [
        ("INCRBY", key, 60, "DOT", writer_id, sequence)
        for sequence, key in enumerate(("points_eu:ada", "points_us:bob", "points_us:bob"), start=1)
    ]
    for increment in increments:
        require_equal(send_with_retries(cluster, *increment), "OK", f"{increment}")
    cluster.run_latchdb("schema", "retire", "points_us", "--yes", at="eu-1")
    cluster.run_latchdb("backup", "latest.backup", at="eu-1")

    names = (*EU_NAMES, *(US_NAMES if os.environ.get("CONTROL") == "1" else ()), *AP_NAMES)
    cluster.restore_backup("latest.backup", *names)
    cluster.start_replicas(*names)
    cluster.require_readiness(*names)
    cluster.require_replies(names, ("PROGRESS", "points_eu:ada"), 60)
    reply = send_with_retries(cluster, *increments[0])
    total = cluster.execute_command("ap-1", "PROGRESS", "points_eu:ada")
    require_equal(isinstance(total, int), True, f"an integer from PROGRESS, which replied {total!r}")
    return Verdict(total == 60, f"the replay of the only increment, of 60, got {reply!r}, and the counter is {total}")


run_checks(check_replay)

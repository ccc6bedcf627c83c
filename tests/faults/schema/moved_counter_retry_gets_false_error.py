"""The retry of an increment at the destination of a move counts once.

Steps: an increment of shots:ada counts, and its client reads no reply. `schema move` moves `shots` to `shots_v2`. The
client sends the same increment, with the same dot, to `shots_v2`, and handles the reply as docs/commands.md#updates
says: after `ERR`, it sends the increment with a new number. In the second check, the writer first skips 17,000
numbers, so that its region forgets the dot, and the retry must get `EXPIRED`.
CONTROL=1 moves nothing, and retries in `shots`.
Promises: G6 and Q6 (a retried update counts once), O11.
Expected: the total is 5.

Tags: wrong
"""

import os
from functools import partial

from convergence import write_with_retries
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nshots = { type = "counter", progress_cap = 1000 }\n'
MOVED_SCHEMA = '[keyspaces]\nshots_v2 = { type = "counter", progress_cap = 1000, home_region = "eu" }\n'
KEY = "shots:ada" if IS_CONTROL else "shots_v2:ada"


def check_retry(cluster: Cluster, gap_count: int) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    writer_id = cluster.execute_command("us-1", "WRITER")
    require_equal(type(writer_id), str, "WRITER")
    cluster.require_replies(["us-1"], ("INCRBY", "shots:ada", 5, "DOT", writer_id, 1), "OK")
    if gap_count:
        later = [("INCRBY", "shots:bob", 1, "DOT", writer_id, 10 + 2 * index) for index in range(gap_count)]
        write_with_retries(cluster.open_session("us-1"), later)
    if not IS_CONTROL:
        schema = cluster.write_file("move.toml", MOVED_SCHEMA)
        options = ("--schema", schema, "--yes", "--timeout-seconds", 60)
        cluster.run_latchdb("schema", "move", "shots", "shots_v2", *options, at="eu-1")
    cluster.require_replies(["eu-1", "us-1"], ("PROGRESS", KEY), 5)
    connection, replies = cluster.open_session("us-1"), []

    def send_increment(sequence: int) -> bool:
        replies.append(connection.execute_command("INCRBY", KEY, 5, "DOT", writer_id, sequence))
        return replies[-1] not in map(Error, ("REFUSED", "UNKNOWN", "LAGGING"))

    require_equal(wait_until(lambda: send_increment(1), 20), True, "a definite reply to the retry")
    reply = replies[-1]
    if reply == Error("ERR"):
        require_equal(wait_until(lambda: send_increment(2), 20), True, "a definite reply to the new number")
    total = connection.execute_command("PROGRESS", KEY)
    require_equal(type(total), int, "PROGRESS")
    return Verdict(total == 5, f"the retry got {reply}; {KEY} is {total}, expected 5")


run_checks(partial(check_retry, gap_count=0), partial(check_retry, gap_count=17_000))

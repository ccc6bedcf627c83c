"""Each pipelined `FEEDACK` of a race whose home is another region takes a commit of its own.

Steps: finish 4,096 keys of a race whose home is eu. At us-1, read their events as one page, and send one pipeline with
one `FEEDACK` for each. No fault is injected. CONTROL=1 defines the trigger without `first`.
Promise: Q1: without `WAIT`, every command replies within 5 s, and the commands of a pipeline share commits.
Expected: every reply is `OK`, within 5 s.
Cause: `Pipeline::pack_update` holds the open group behind the race group in flight, and `are_combined_updates_blocked`
lets no `FEEDACK` join a held group. After the first read of 1 KiB, each group therefore has one command.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

EVENT_COUNT, TIME_LIMIT_SECONDS = 4096, 5
SCHEMA = f"""
[keyspaces.wins]
type = "tally"
home_region = "eu"
triggers.prize = {{ at_least = 1, {"" if IS_CONTROL else f"first = {EVENT_COUNT}, "}groups = ["payer"] }}
"""


def count_events(cluster: Cluster) -> int:
    events = read_events(cluster, "us-1", "prize", "payer")
    return len(events) if isinstance(events, list) else 0


def check_reply_time(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 100, schema=SCHEMA)
    keys = [f"wins:player-{index}" for index in range(EVENT_COUNT)]
    retry_update(cluster, "eu-1", "TALLY", keys[0], "match-1")
    cluster.write_updates("eu-1", *(("TALLY", key, "match-1") for key in keys))
    require_equal(wait_until(lambda: count_events(cluster) == EVENT_COUNT, 20), True, "arrival of all events at us-1")
    connection, started_at = cluster.open_session("us-1"), time.monotonic()
    connection.send_commands([("FEEDACK", "prize", "payer", key) for key in keys])
    replies = [connection.read_reply() for _ in keys]
    seconds = time.monotonic() - started_at
    require_equal(set(replies), {"OK"}, "replies to FEEDACK")
    summary = f"{EVENT_COUNT} pipelined FEEDACKs take {seconds:.1f} s, expected under {TIME_LIMIT_SECONDS} s"
    return Verdict(seconds < TIME_LIMIT_SECONDS, summary)


run_checks(check_reply_time)

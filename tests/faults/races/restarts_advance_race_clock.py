"""Restarts of replicas whose wall clocks are all correct change no race winner.

Steps: a race has `first = 1`, and `eu` is cut off. For up to 55 s, the link between `us` and `ap` fails repeatedly for
about 1 s, and us-3 and ap-3 restart during each failure. us-1 then acknowledges the win of `early`. 300 ms after that
reply, eu-1 gets the win of `late`. The partition heals. All replicas run on one machine, with one clock.
Promises: Q29 (a finisher in a cut-off region keeps its position), Q18, G13.
Expected: `early` has position 1.
With CONTROL=1, the link fails in the same way, and no replica restarts.

Tags: wrong, slow
"""

import os
import random
import time

from harness import Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
RESTARTED_NAMES = ("us-3", "ap-3")
FINISH_INTERVAL_SECONDS, SUFFICIENT_OFFSET_MS, FAULT_SECONDS = 0.3, 800, 55
SCHEMA = """
[keyspaces]
wins = { type = "tally", triggers.race = { at_least = 1, first = 1, groups = ["payer"] } }
rounds = { type = "slots(1)" }
"""


def measure_clock_offset_ms(cluster: Cluster) -> float:
    """Returns the hybrid clock of us-1 minus the real time, plus a constant. A round must be awaiting finality."""
    wait_ms = cluster.get_status("us-1")["seal_wait_ms"]
    return wait_ms - time.monotonic() * 1000


def check_position(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", "--round-trip-ms", 40, schema=SCHEMA)
    time.sleep(3)
    cluster.run_action("partition", "eu", "us,ap")
    cluster.require_replies(["us-1"], ("FILL", "rounds:1", 0, "ada"), "OK")
    initial_offset_ms = max(measure_clock_offset_ms(cluster) for _ in range(5))
    offset_ms, failure_count, deadline = 0.0, 0, time.monotonic() + FAULT_SECONDS
    while offset_ms < SUFFICIENT_OFFSET_MS and time.monotonic() < deadline:
        cluster.run_action("partition", "eu", "us", "ap")
        if not IS_CONTROL:
            cluster.kill_replicas(*RESTARTED_NAMES)
            cluster.start_replicas(*RESTARTED_NAMES)
        time.sleep(random.uniform(0.7, 1.5))
        cluster.run_action("partition", "eu", "us,ap")
        time.sleep(0.6)
        offset_ms, failure_count = measure_clock_offset_ms(cluster) - initial_offset_ms, failure_count + 1
    time.sleep(3)
    cluster.require_replies(["us-1"], ("TALLY", "wins:early", "match-1"), "OK")
    time.sleep(FINISH_INTERVAL_SECONDS)
    cluster.require_replies(["eu-1"], ("TALLY", "wins:late", "match-2"), "OK")
    cluster.run_action("heal")
    _, events = cluster.execute_command("eu-1", "FEED", "race", "payer", "WAIT", 30_000)
    require_equal(len(events), 1, "event count")
    summary = f"after {failure_count} link failures, the clock of us-1 is {offset_ms:.0f} ms ahead"
    return Verdict(events[0][0] == "wins:early", f"{summary}; expected wins:early at position 1, got {events[0][0]}")


run_checks(check_position)

"""K5, K49: survivors that crash within a second of the loss of a region keep its last updates.

Steps: with `first = 1`, ada gets one of two wins in us and the last in eu, and fires. Destroy us, kill and start region
eu, and declare us destroyed. Then bob gets two wins.
Control: region eu is not restarted.
Promise: Q18, B12.
Expected: the race has exactly one event.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, read_events, restart_after_kill, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks

SCHEMA = """
[keyspaces]
wins = { type = "tally", triggers.race = { at_least = 2, first = 1, groups = ["payer"] } }
"""


def destroy_region(cluster: Cluster) -> None:
    cluster.run_action("partition", "eu", "us")
    cluster.kill_replicas(*US_NAMES)
    cluster.delete_data(*US_NAMES)
    if not IS_CONTROL:
        restart_after_kill(cluster, *EU_NAMES)
    time.sleep(3)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    cluster.accept_loss("eu-1")


def check_race(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    time.sleep(3)
    cluster.write_updates("us-1", ("TALLY", "wins:ada", 1))
    cluster.require_replies(EU_NAMES, ("ATLEAST", "wins:ada", 1), 1)
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", 2))
    require_equal(len(read_events(cluster, "eu-1", "race", "payer", wait_ms=5000)), 1, "events before the loss")
    destroy_region(cluster)
    for event_id in (1, 2):
        retry_update(cluster, "eu-1", "TALLY", "wins:bob", event_id)
    events = read_events(cluster, "eu-1", "race", "payer", wait_ms=15_000)
    summary = f"ada had position 1, and bob has since finished; the feed has {events!r}, expected one event"
    return Verdict(isinstance(events, list) and len(events) == 1, summary)


run_checks(check_race)

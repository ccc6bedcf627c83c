"""A repeated event of a cold tally does not put that key ahead of an earlier finisher.

Steps: `wins:cold` has 99,999 events, whose IDs move to disk. A race with `at_least = 100000` and `first = 1` is added
with backfill. One pipeline repeats an old event of `wins:cold`, finishes `wins:first`, and then finishes `wins:cold`.
With CONTROL=1, the pipeline has no repetition.
Promises: Q18, Q21, R3, and G6 (a repetition has no effect). Expected: `wins:first` has position 1.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until

THRESHOLD = 100_000
SCHEMA = '[keyspaces.wins]\ntype = "tally"\n'
TRIGGER = f'triggers.race = {{ at_least = {THRESHOLD}, first = 1, groups = ["payer"] }}\n'


def check_position(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", "--set", "settings.eviction_threshold_bytes=200000", schema=SCHEMA)
    cluster.write_updates("eu-1", *build_tallies("wins:cold", THRESHOLD - 1))
    has_files = wait_until(lambda: all(cluster.get_metric(name, "latchdb_cold_files") for name in EU_NAMES), 30)
    require_equal(has_files, True, "eviction")
    time.sleep(5)
    cluster.run_latchdb("schema", "apply", cluster.write_file("race.toml", SCHEMA + TRIGGER), "--backfill", at="eu-1")
    require_equal(wait_until(lambda: read_events(cluster, "eu-1", "race", "payer") == [], 30), True, "an empty page")
    time.sleep(3)
    updates = [("TALLY", "wins:first", "match", THRESHOLD), ("TALLY", "wins:cold", "last")]
    cluster.write_updates("eu-1", *([] if IS_CONTROL else [("TALLY", "wins:cold", 0)]), *updates)
    events = read_events(cluster, "eu-1", "race", "payer", wait_ms=30_000)
    require_equal(len(events), 1, "event count")
    return Verdict(events[0][0] == "wins:first", f"expected wins:first at position 1, got {events[0][0]}")


run_checks(check_position)

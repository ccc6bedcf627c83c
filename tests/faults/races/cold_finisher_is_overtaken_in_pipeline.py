"""Of two finishers in one pipeline, the first wins the race, even if its tally is on disk.

Steps: `wins:early` has 99,999 events, whose IDs move to disk. A race with `at_least = 100000` and `first = 1` is added
with backfill. One pipeline finishes `wins:early`, and then `wins:late`. With CONTROL=1, nothing is evicted.
Cause: both updates are in one batch, but only a load shows that `wins:early` has finished, and `wins:late` is claimed
meanwhile.
Promises: Q18, Q21, R3. Expected: `wins:early` has position 1.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until

THRESHOLD = 100_000
SCHEMA = '[keyspaces.wins]\ntype = "tally"\n'
TRIGGER = f'triggers.race = {{ at_least = {THRESHOLD}, first = 1, groups = ["payer"] }}\n'


def check_position(cluster: Cluster) -> Verdict:
    options = () if IS_CONTROL else ("--set", "settings.eviction_threshold_bytes=200000")
    cluster.start_regions("eu", "--no-proxy", *options, schema=SCHEMA)
    cluster.write_updates("eu-1", *build_tallies("wins:early", THRESHOLD - 1))
    has_files = IS_CONTROL or wait_until(
        lambda: all(cluster.get_metric(name, "latchdb_cold_files") for name in EU_NAMES), 30
    )
    require_equal(has_files, True, "eviction")
    time.sleep(5)
    cluster.run_latchdb("schema", "apply", cluster.write_file("race.toml", SCHEMA + TRIGGER), "--backfill", at="eu-1")
    require_equal(wait_until(lambda: read_events(cluster, "eu-1", "race", "payer") == [], 30), True, "an empty page")
    time.sleep(3)
    cluster.write_updates("eu-1", ("TALLY", "wins:early", "last"), ("TALLY", "wins:late", "match", THRESHOLD))
    events = read_events(cluster, "eu-1", "race", "payer", wait_ms=30_000)
    require_equal(len(events), 1, "event count")
    return Verdict(events[0][0] == "wins:early", f"expected wins:early at position 1, got {events[0][0]}")


run_checks(check_position)

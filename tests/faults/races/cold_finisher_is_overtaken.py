"""A finisher whose tally is on disk keeps its race position against a key that finishes after its acknowledgement.

Steps: `wins:early` has 399,999 events, whose IDs move to disk. A race with `at_least = 400000` and `first = 1` is added
with backfill, and its feed gives an empty page. One connection finishes `wins:early`. After that `OK`, it finishes
`wins:late`.
Promises: Q18, R3 (eviction changes no answer), and docs/data-modelling.md#races (the update that finishes a key gets
`OK` only once the key's order is on two disks).
Expected: `wins:early` has position 1.
With CONTROL=1, nothing is evicted.

Tags: wrong
"""

import os
import time

from harness import EU_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
THRESHOLD = 400_000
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
    time.sleep(3)
    connection = cluster.open_session("eu-1")
    require_equal(connection.execute_command("FEED", "race", "payer")[1], [], "events before the first finisher")
    require_equal(connection.execute_command("TALLY", "wins:early", "last"), "OK", "TALLY of wins:early")
    require_equal(connection.execute_command("TALLY", "wins:late", "match", THRESHOLD), "OK", "TALLY of wins:late")
    cluster.require_replies(["eu-1"], ("ATLEAST", "wins:early", THRESHOLD), 1)
    _, events = connection.execute_command("FEED", "race", "payer", "WAIT", 30_000)
    require_equal(len(events), 1, "event count")
    return Verdict(events[0][0] == "wins:early", f"expected wins:early at position 1, got {events[0][0]}")


run_checks(check_position)

"""`schema retire` fails while events are unacknowledged, and leaves the keyspace open, also if they are cold.

Steps: seal 300,000 tallies, which move to disk. The last 20,000 meet a trigger. Add a group with `--backfill`, start no
consumer for it, and run `schema retire` before the replicas have read the first of its events from disk.
CONTROL=1 waits until the group has an event.
Promise: O10; docs/operations.md#retire-a-keyspace (updates get REFUSED only "during the last count").
Expected: the command fails and prints the counts, and the keyspace accepts updates.

Tags: hang
"""

import os
import time

from harness import Cluster, Verdict, require_equal, run_checks, wait_until

KEY_COUNT = 300_000
EVENT_COUNT = 20_000
SCHEMA = """
[keyspaces.wins]
type = "tally"
sealable = true
triggers.prize = {{ at_least = 3, groups = {groups} }}
"""


def has_event(cluster: Cluster) -> bool:
    page = cluster.execute_command("eu-2", "FEED", "prize", "mailer")
    return isinstance(page, list) and bool(page[1])


def check_retirement(cluster: Cluster) -> Verdict:
    schema = SCHEMA.format(groups='["payer"]')
    cluster.start_regions("eu", "--set", "settings.eviction_threshold_bytes=2000000", schema=schema)
    rows = "".join(f"wins:{index},{2 if index < KEY_COUNT - EVENT_COUNT else 3}\n" for index in range(KEY_COUNT))
    path = cluster.write_file("rows.csv", "key,value\n" + rows)
    cluster.run_latchdb("import", path, "--event-id", "baseline", "--acknowledge-events", at="eu-1")
    cluster.write_updates("eu-1", *[("SEAL", f"wins:{index}") for index in range(KEY_COUNT)])
    is_evicted = wait_until(lambda: cluster.get_status("eu-2")["cold_key_count"] > 0.9 * KEY_COUNT, 20)
    require_equal(is_evicted, True, "eviction at eu-2")
    time.sleep(3)

    path = cluster.write_file("addition.toml", SCHEMA.format(groups='["payer", "mailer"]'))
    cluster.run_latchdb("schema", "apply", path, "--backfill", at="eu-2")
    if os.environ.get("CONTROL") == "1":
        require_equal(wait_until(lambda: has_event(cluster), 20), True, "an event of the group mailer")
    is_retired, output = cluster.try_latchdb("schema", "retire", "wins", "--yes", "--timeout-seconds", 10, at="eu-2")
    update = ("TALLY", "wins:ada", "match")
    is_open = wait_until(lambda: cluster.execute_command("eu-2", *update) == "OK", 25)
    return Verdict(
        is_open and not is_retired,
        f"retire said {output.splitlines()[-1]!r}, and TALLY then replies {cluster.execute_command('eu-2', *update)}; "
        f"the group has events: {has_event(cluster)}",
    )


run_checks(check_retirement)

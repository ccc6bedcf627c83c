"""A group without a consumer does not make a race refuse its finishing updates.

Steps: 20,000 tallies have 20 events each, and their event IDs move to disk. A race with `at_least = 20` and
`first = 100000` is added with backfill and the groups `auditor` and `payer`. `payer` reads and acknowledges all 20,000
events, up to an empty page. `auditor` has no consumer. A new key then finishes, with retries at every replica for 20 s.
Promises: F1 (groups acknowledge independently), B1 (any replica accepts an update alone), R3.
Expected: the finishing update gets `OK`, since every existing key has its position.
With CONTROL=1, `auditor` is read and acknowledged too.

Tags: hang
"""

import os
import time

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
KEY_COUNT, THRESHOLD, TIMEOUT_SECONDS = 20_000, 20, 20
SCHEMA = '[keyspaces.wins]\ntype = "tally"\n'
TRIGGER = f'triggers.race = {{ at_least = {THRESHOLD}, first = 100_000, groups = ["auditor", "payer"] }}\n'


def drain_feed(cluster: Cluster, group: str) -> None:
    """Acknowledges the events of `group` until it has `KEY_COUNT` of them, and each replica gives an empty page."""
    connection, received_keys = cluster.open_session("eu-1"), set()

    def consume_page() -> bool:
        page = connection.execute_command("FEED", "race", group, "COUNT", 4096)
        keys = [event[0] for event in page[1]] if isinstance(page, list) else []
        if keys:
            received_keys.update(keys)
            connection.execute_command("FEEDACK", "race", group, *keys)
            return False
        pages = [cluster.execute_command(name, "FEED", "race", group) for name in EU_NAMES]
        return all(isinstance(page, list) and not page[1] for page in pages)

    require_equal(wait_until(consume_page, 30), True, f"an empty page for {group}")
    require_equal(len(received_keys), KEY_COUNT, f"event count of {group}")


def check_finisher(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", "--set", "settings.eviction_threshold_bytes=1000000", schema=SCHEMA)
    updates = [("TALLY", f"wins:{index}", match) for index in range(KEY_COUNT) for match in range(THRESHOLD)]
    cluster.write_updates("eu-1", *updates)
    has_files = wait_until(lambda: all(cluster.get_metric(name, "latchdb_cold_files") for name in EU_NAMES), 30)
    require_equal(has_files, True, "eviction")
    time.sleep(4)
    cluster.run_latchdb("schema", "apply", cluster.write_file("race.toml", SCHEMA + TRIGGER), "--backfill", at="eu-1")
    for group in ("payer", "auditor") if IS_CONTROL else ("payer",):
        drain_feed(cluster, group)
    command = ("TALLY", "wins:new", "match", THRESHOLD)
    replies = cluster.wait_for_replies(EU_NAMES, command, "OK", TIMEOUT_SECONDS)
    summary = f"the finishing update gets {replies} within {TIMEOUT_SECONDS} s, expected OK: {replies[0]}"
    return Verdict(replies == ["OK"] * len(EU_NAMES), summary)


run_checks(check_finisher)

"""A backfill of cold keys continues after a restart during the cut of a region.

Steps: 20,000 final rounds move to disk, and a trigger is added with `--backfill`. Cut `us` off, and fill 2,000 more rounds,
which cannot become final. Restart the replicas of `eu` one by one. A consumer then reads and acknowledges at `eu`.
With CONTROL=1, no replica restarts.
Promises: F10, F2, R3 ("A new consumer group receives the events of cold keys as fast as it acknowledges them").
Expected: the consumer receives the events of all 20,000 final rounds during the cut.

Tags: hang
"""

import time

from convergence import IS_CONTROL, build_options, write_with_retries
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

FINAL_KEY_COUNT, CLOSED_KEY_COUNT, IDLE_TIMEOUT_SECONDS = 20_000, 2000, 15
SCHEMA = '[keyspaces.rounds]\ntype = "slots(1)"\n'
TRIGGER = 'triggers.done = { outcome = "sealed", groups = ["archive"] }\n'


def consume_events(cluster: Cluster) -> tuple[set[str], list[object]]:
    """Reads at every replica of `eu` until no event has arrived for `IDLE_TIMEOUT_SECONDS`."""
    received_keys, pages, deadline = set(), [], time.monotonic() + IDLE_TIMEOUT_SECONDS
    while len(received_keys) < FINAL_KEY_COUNT and time.monotonic() < deadline:
        pages = [cluster.execute_command(name, "FEED", "done", "archive", "COUNT", 4096) for name in EU_NAMES]
        for name, page in zip(EU_NAMES, pages, strict=True):
            if keys := [event[0] for event in page[1]] if isinstance(page, list) else []:
                write_with_retries(cluster.open_session(name), [("FEEDACK", "done", "archive", *keys)])
                received_keys.update(keys)
                deadline = time.monotonic() + IDLE_TIMEOUT_SECONDS
        time.sleep(0.05)
    return received_keys, [len(page[1]) if isinstance(page, list) else page for page in pages]


def check_backfill(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", *build_options({"eviction_threshold_bytes": 200_000}), schema=SCHEMA)
    connection = cluster.open_session("eu-1")
    write_with_retries(connection, [("FILL", f"rounds:{index}", 0, "ada") for index in range(FINAL_KEY_COUNT)])

    def are_keys_cold() -> bool:
        return all(cluster.get_status(name)["cold_key_count"] > 0.8 * FINAL_KEY_COUNT for name in EU_NAMES)

    require_equal(wait_until(are_keys_cold, 20), True, "eviction")
    cluster.run_latchdb("schema", "apply", cluster.write_file("group.toml", SCHEMA + TRIGGER), "--backfill", at="eu-1")
    cluster.run_action("partition", "eu", "us")
    write_with_retries(connection, [("FILL", f"rounds:new{index}", 0, "ada") for index in range(CLOSED_KEY_COUNT)])
    for name in () if IS_CONTROL else EU_NAMES:
        cluster.run_action("restart", name)
        cluster.require_readiness(name)
    received_keys, pages = consume_events(cluster)
    summary = (
        f"the consumer has {len(received_keys)} events, expected {FINAL_KEY_COUNT}; the last replies of FEED at "
        f"{EU_NAMES} were {pages}"
    )
    return Verdict(len(received_keys) == FINAL_KEY_COUNT, summary)


run_checks(check_backfill)

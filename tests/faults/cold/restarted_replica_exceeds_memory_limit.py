"""A replica that restarts alone stays near its memory limit while it applies the acknowledgements of cold keys.

Steps: under a memory limit of 8 MiB, close 300,000 rounds, which move to disk, and add a group with backfill. Kill eu-3.
Acknowledge every event at eu-1, and start eu-3 after 40% of them. With CONTROL=1, it starts after the last.
Promises: G14, R3.
Expected: the store of eu-3 stays below twice the limit.

Tags: crash
"""

import time
from concurrent.futures import ThreadPoolExecutor

from convergence import build_options
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks
from known_defaults_support import write_until_refusal
from resp import Error

LIMIT_BYTES, ROUND_COUNT, TIMEOUT_SECONDS = 8 << 20, 300_000, 120
SCHEMA = 'keyspaces.rounds.type = "slots(1)"\n'
TRIGGER = 'keyspaces.rounds.triggers.closed = { outcome = "sealed", groups = ["payer"] }\n'


def consume_events(cluster: Cluster, keys: set[bytes], event_count: float) -> None:
    session, deadline = cluster.open_session("eu-1"), time.monotonic() + TIMEOUT_SECONDS
    while len(keys) < event_count and time.monotonic() < deadline:
        page = session.execute_command("FEED", "closed", "payer", "COUNT", 4096, "WAIT", 500)
        page_keys = [] if isinstance(page, Error) else [event[0] for event in page[1]]
        if page_keys and session.execute_command("FEEDACK", "closed", "payer", *page_keys) == "OK":
            keys.update(page_keys)


def check_memory(cluster: Cluster) -> Verdict:
    options = build_options({"memory_limit_bytes": LIMIT_BYTES, "checkpoint_interval_ms": 1000})
    cluster.start_regions("eu", "--no-proxy", *options, schema=SCHEMA)
    for start in range(0, ROUND_COUNT, 5000):
        fills = [("FILL", f"rounds:{index}", 0, "ada") for index in range(start, start + 5000)]
        require_equal(write_until_refusal(cluster, "eu-1", fills), None, "a refusal of the fills")
    path = cluster.write_file("new.toml", SCHEMA + TRIGGER)
    is_applied, output = cluster.try_latchdb("schema", "apply", path, "--backfill", at="eu-1")
    require_equal(is_applied, True, f"schema apply: {output}")
    cluster.kill_replicas("eu-3")
    keys: set[bytes] = set()
    consume_events(cluster, keys, ROUND_COUNT * (1 if IS_CONTROL else 0.4))
    cluster.start_replicas("eu-3")
    peak_bytes, is_caught_up, deadline = 0, False, time.monotonic() + TIMEOUT_SECONDS
    with ThreadPoolExecutor() as executor:
        consumer = executor.submit(consume_events, cluster, keys, ROUND_COUNT)
        while not is_caught_up and time.monotonic() < deadline:
            is_consumed, status = consumer.done(), cluster.get_status("eu-3")
            peak_bytes = max(peak_bytes, status.get("memory_bytes", 0))
            is_caught_up = (
                is_consumed and bool(status.get("is_ready")) and status["feed_backlogs"][0]["event_count"] == 0
            )
            time.sleep(0.05)
    require_equal((len(keys), is_caught_up), (ROUND_COUNT, True), "the events, and whether eu-3 has caught up")
    summary = f"the store of eu-3 reached {peak_bytes >> 20} MiB, expected less than {2 * LIMIT_BYTES >> 20}"
    return Verdict(peak_bytes < 2 * LIMIT_BYTES, summary)


run_checks(check_memory)

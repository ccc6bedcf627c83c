"""A region that returns after an outage stays near its memory limit while it applies the acknowledgements of cold keys.

Steps: under a memory limit of 8 MiB, stop region us, and close 200,000 rounds that have a trigger in eu. Start us, and acknowledge
every event in eu meanwhile. With CONTROL=1, the consumer starts once us is ready.
Promises: G14, R3.
Expected: every store of us stays below twice the limit.

Tags: crash
"""

import time
from concurrent.futures import ThreadPoolExecutor

from convergence import build_options
from fault_steps import IS_CONTROL
from harness import US_NAMES, Cluster, Verdict, require_equal, run_checks
from known_defaults_support import write_until_refusal
from resp import Error

LIMIT_BYTES, ROUND_COUNT, TIMEOUT_SECONDS = 8 << 20, 200_000, 120
SCHEMA = 'keyspaces.rounds = { type = "slots(1)", triggers.closed = { outcome = "sealed", groups = ["payer"] } }'


def consume_events(cluster: Cluster) -> int:
    """Returns the number of events that it has acknowledged."""
    session, keys, deadline = cluster.open_session("eu-1"), set(), time.monotonic() + TIMEOUT_SECONDS
    while len(keys) < ROUND_COUNT and time.monotonic() < deadline:
        page = session.execute_command("FEED", "closed", "payer", "COUNT", 4096, "WAIT", 500)
        page_keys = [] if isinstance(page, Error) else [event[0] for event in page[1]]
        if page_keys and session.execute_command("FEEDACK", "closed", "payer", *page_keys) == "OK":
            keys.update(page_keys)
    return len(keys)


def check_memory(cluster: Cluster) -> Verdict:
    options = build_options({"memory_limit_bytes": LIMIT_BYTES, "checkpoint_interval_ms": 1000})
    cluster.start_regions("eu,us", "--no-proxy", *options, schema=SCHEMA)
    cluster.kill_replicas(*US_NAMES)
    for start in range(0, ROUND_COUNT, 5000):
        fills = [("FILL", f"rounds:{index}", 0, "ada") for index in range(start, start + 5000)]
        require_equal(write_until_refusal(cluster, "eu-1", fills), None, "a refusal of the fills")
    cluster.start_replicas(*US_NAMES)
    for name in US_NAMES if IS_CONTROL else ():
        cluster.require_readiness(name)
    peak_bytes, is_caught_up, deadline = 0, False, time.monotonic() + TIMEOUT_SECONDS
    with ThreadPoolExecutor() as executor:
        consumer = executor.submit(consume_events, cluster)
        while not is_caught_up and time.monotonic() < deadline:
            is_consumed, statuses = consumer.done(), [cluster.get_status(name) for name in US_NAMES]
            peak_bytes = max(peak_bytes, *(status.get("memory_bytes", 0) for status in statuses))
            is_caught_up = is_consumed and all(
                status.get("is_ready") and status["feed_backlogs"][0]["event_count"] == 0 for status in statuses
            )
            time.sleep(0.1)
    require_equal((consumer.result(), is_caught_up), (ROUND_COUNT, True), "the events, and whether us has caught up")
    summary = f"a store of us reached {peak_bytes >> 20} MiB, expected less than {2 * LIMIT_BYTES >> 20}"
    return Verdict(peak_bytes < 2 * LIMIT_BYTES, summary)


run_checks(check_memory)

"""The repair of a cold tally that has a decided race keeps the new replica near its memory limit.

Steps: `wins` has a trigger with `first = 1`, which the first key wins. The region has a memory limit of 16 MiB, and
5,000,000 event IDs move to cold files. eu-3 returns with an empty disk. The script samples the size of its store.
Promises: G9 (a replica with an empty disk repairs itself), and docs/operations.md#cold-data ("A delta that would take
the store past 88% of the limit is installed only as fast as data is evicted").
Expected: the store stays below three times the limit.
With CONTROL=1, the trigger has no `first`.

Tags: crash
"""

import os
import time

from convergence import build_options
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
MEMORY_LIMIT_BYTES, KEY_COUNT, EVENT_COUNT, KEYS_PER_REQUEST = 16 << 20, 5000, 1000, 10
SCHEMA = f"""
[keyspaces.wins]
type = "tally"
triggers.prize = {{ at_least = 100, groups = ["payer"]{"" if IS_CONTROL else ", first = 1"} }}
"""
SETTINGS = {
    "memory_limit_bytes": MEMORY_LIMIT_BYTES,
    "checkpoint_interval_ms": 1000,
    "replication.inbox_bytes": 8 << 20,
    "replication.cache_bytes_per_region": 1 << 20,
}
# The version, the request ID and the kind of a `BATCH` of updates.
BATCH_HEADER = b"\x01\x01\x00"


def write_tallies(cluster: Cluster) -> None:
    """Gives every key `EVENT_COUNT` events of amount 2. A request is repeated until its keys have them all."""
    connection = cluster.open_session("eu-1")
    template = b"".join(b"\x00\x09wins:NAME\x03%03d\x02" % event_id for event_id in range(EVENT_COUNT))
    for first_index in range(0, KEY_COUNT, KEYS_PER_REQUEST):
        names = [b"%04d" % index for index in range(first_index, first_index + KEYS_PER_REQUEST)]
        payload = BATCH_HEADER + b"".join(template.replace(b"NAME", name) for name in names)
        queries = [("ATLEAST", b"wins:" + name, 2 * EVENT_COUNT) for name in names]

        def send_request() -> bool:
            connection.execute_command("BATCH", payload)
            return set(connection.execute_pipeline(queries)) == {1}

        require_equal(wait_until(send_request, 30), True, "acknowledgement of the tallies")


def has_event(cluster: Cluster) -> bool:
    page = cluster.execute_command("eu-1", "FEED", "prize", "payer")
    return isinstance(page, list) and len(page[1]) > 0


def check_repair(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *build_options(SETTINGS), schema=SCHEMA)
    write_tallies(cluster)
    require_equal(wait_until(lambda: has_event(cluster), 20), True, "the event of the prize")
    is_evicted = wait_until(lambda: cluster.get_status("eu-1")["memory_bytes"] < MEMORY_LIMIT_BYTES, 20)
    require_equal(is_evicted, True, "eviction at eu-1")
    time.sleep(4)
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.start_replicas("eu-3")
    peak_bytes, deadline = 0, time.monotonic() + 50
    while True:
        status = cluster.get_status("eu-3")
        peak_bytes = max(peak_bytes, status.get("memory_bytes", 0))
        if status.get("is_ready") or time.monotonic() > deadline:
            break
        time.sleep(0.01)
    log = (cluster.directory / "eu-3.log").read_text()
    require_equal("installed a state delta" in log, True, "installation of a state delta")
    summary = (
        f"the store of eu-3 reached {peak_bytes} bytes; "
        f"expected less than 3 times memory_limit_bytes {MEMORY_LIMIT_BYTES}"
    )
    return Verdict(peak_bytes < 3 * MEMORY_LIMIT_BYTES, summary)


run_checks(check_repair)

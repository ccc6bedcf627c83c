"""The state delta of a member that was stopped has the new events of each tally, and few of its earlier ones.

Steps: give each of 5,000 tallies 100 events. Stop eu-3. Add one event to each tally, write enough that eu-3 needs a state
delta, and start it again. With CONTROL=1, the tallies get no further event.
Promise: B6.
Expected: eu-3 downloads less than a quarter of the earlier events.

Tags: promise
"""

import time

from convergence import (
    IS_CONTROL,
    build_options,
    measure_convergence,
    overwrite_scores,
    pass_time_with_updates,
    write_with_retries,
)
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from known_core_support import CONNECTION_RESET_SECONDS, STATE_DELTA_SETTINGS

KEY_COUNT, EVENT_COUNT, EVENT_BYTES = 5000, 100, 8
SCHEMA = """
[keyspaces]
wins = { type = "tally" }
best = { type = "max" }
board = { type = "map(max)" }
"""


def add_event(cluster: Cluster, event_id: int) -> None:
    write_with_retries(cluster.open_session("eu-1"), [("TALLY", f"wins:{key}", event_id) for key in range(KEY_COUNT)])


def check_transfer_size(cluster: Cluster) -> Verdict:
    settings = STATE_DELTA_SETTINGS | {"checkpoint_interval_ms": 500, "log_segment_bytes": 1 << 18}
    cluster.start_regions("eu", "--no-proxy", *build_options(settings), schema=SCHEMA)
    # The members are absent during their start, and the events of that time count as new.
    time.sleep(10)
    for event_id in range(EVENT_COUNT):
        add_event(cluster, event_id)
    pass_time_with_updates(cluster, "eu-1", 3)
    cluster.run_action("stop", "eu-3")
    time.sleep(CONNECTION_RESET_SECONDS)
    if not IS_CONTROL:
        add_event(cluster, EVENT_COUNT)
    overwrite_scores(cluster, "eu-1", 2 << 20)
    # The peers truncate their logs, so that no replay is possible.
    pass_time_with_updates(cluster, "eu-1", 5)
    cluster.start_replicas("eu-3")
    require_equal(measure_convergence(cluster, EU_NAMES, time.monotonic(), 60) < 60, True, "convergence")
    byte_count = cluster.get_counter("eu-3", "state_delta_bytes")
    require_equal(byte_count > 0, True, "a state delta")
    earlier_bytes = KEY_COUNT * EVENT_COUNT * EVENT_BYTES
    summary = f"eu-3 downloaded {byte_count} bytes, expected less than a quarter of its {earlier_bytes} bytes of events"
    return Verdict(byte_count < earlier_bytes / 4, summary)


run_checks(check_transfer_size)

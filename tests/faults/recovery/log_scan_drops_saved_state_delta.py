"""A start installs the saved state delta of a destroyed region, also while a consumer group is inactive.

Steps: stop us-3, so that the group of `schema apply --no-backfill` stays inactive. Log 80 MB at each replica of eu. Pause eu, while
ada gets 100 wins in us that no cache keeps. Resume eu, which saves and installs a state delta. After its first yes, kill both regions.
Destroy us, start eu, and declare us destroyed. CONTROL=1 adds no group.
Promises: G3, G22, B12.
Expected: the survivors repeat their yes.

Tags: double
"""

import time
from concurrent.futures import ThreadPoolExecutor

from convergence import build_options, overwrite_scores, write_with_retries
from fault_steps import IS_CONTROL, declare_destroyed, get_data_directory, query_replicas
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks
from inactive_group import build_request

SCHEMA = 'keyspaces.board.type = "map(max)"\nkeyspaces.best.type = "max"\nkeyspaces.wins.type = "tally"\n'
TRIGGER = 'keyspaces.wins.triggers.prize = { at_least = 100, groups = ["payer"] }\n'
SETTINGS = {
    "replication.cache_bytes_per_region": 0,
    "replication.state_delta_threshold_bytes": 1 << 20,
    "checkpoint_log_bytes": 1 << 30,
    # Otherwise eu finds us unreachable after the pause, and writes a checkpoint.
    "replication.failure_timeout_ms": 5000,
}
LOG_BYTES, WIN_COUNT, REQUEST_COUNT = 80_000_000, 100, 60
QUERY = ("ATLEAST", "wins:ada", WIN_COUNT)


def write_during_pause(cluster: Cluster) -> None:
    """Uses few batches, because the start scans 256 KiB of the log for each saved batch that precedes the delta."""
    connection, request = cluster.open_session("us-1"), build_request()
    cluster.run_action("pause", *EU_NAMES)
    for _ in range(REQUEST_COUNT):
        connection.execute_command("BATCH", request)
    write_with_retries(connection, build_tallies("wins:ada", WIN_COUNT))
    cluster.run_action("resume", *EU_NAMES)


def check_answer(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", *build_options(SETTINGS), schema=SCHEMA)
    cluster.run_action("stop", "us-3")
    if not IS_CONTROL:
        path = cluster.write_file("new.toml", SCHEMA + TRIGGER)
        cluster.try_latchdb("schema", "apply", path, "--no-backfill", "--timeout-seconds", 2, at="eu-1")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: overwrite_scores(cluster, name, LOG_BYTES), EU_NAMES))
    cluster.write_updates("us-1", ("TALLY", "wins:bob", 1))
    cluster.require_replies(EU_NAMES, ("ATLEAST", "wins:bob", 1), 1)
    write_during_pause(cluster)
    deadline = time.monotonic() + 30
    while 1 not in query_replicas(cluster, EU_NAMES, *QUERY).values():
        require_equal(time.monotonic() < deadline, True, f"a yes to {QUERY} in eu within 30 s")
    cluster.kill_replicas(*EU_NAMES)
    cluster.kill_replicas("us-1", "us-2")
    file_count = sum(any(get_data_directory(cluster, name).glob("remote-delta-*")) for name in EU_NAMES)
    cluster.delete_data(*US_NAMES)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(3)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    replies = cluster.wait_for_replies(EU_NAMES, QUERY, 1, timeout_seconds=10)
    summary = f"{file_count} replicas had saved a state delta, and eu replies {replies} after its yes; expected 1"
    return Verdict(replies == [1] * len(EU_NAMES), summary)


run_checks(check_answer)

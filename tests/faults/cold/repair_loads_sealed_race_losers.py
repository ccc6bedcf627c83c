"""A replica with an empty disk stays near its memory limit while it copies sealed keyspaces that have a race.

Steps: with memory_limit_bytes = 16 MiB, write six seasons of 500 sets of 18 KB, each with a race of 10 positions. Run
`schema seal` on each, and acknowledge its events. eu-3 returns with an empty disk, and the script samples the size of
its store. With CONTROL=1, each key gets a `SEAL` before the seal of its keyspace.
Promises: G9, R1, R3 (a delta that would take the store past 88% of the limit proceeds only as fast as data is evicted).
Expected: the store of eu-3 stays below twice the limit.

Tags: crash
"""

import os
import time

from convergence import IS_CONTROL, build_options, write_with_retries
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

MEMORY_LIMIT_BYTES, SEASON_COUNT, KEY_COUNT, STEP_KEY_COUNT, MEMBER_COUNT = 16 << 20, 6, 500, 50, 18
WINNER_COUNT = 10
SCHEMA = "".join(
    f'[keyspaces.season_{season}]\ntype = "set"\nsealable = true\n'
    f'triggers.race_{season} = {{ at_least = 1, first = {WINNER_COUNT}, groups = ["payer"] }}\n'
    for season in range(SEASON_COUNT)
)
SETTINGS = {
    "memory_limit_bytes": MEMORY_LIMIT_BYTES,
    "checkpoint_interval_ms": 1000,
    "replication.inbox_bytes": 8 << 20,
    "replication.cache_bytes_per_region": 1 << 20,
}


def write_season(cluster: Cluster, season: int) -> None:
    connection, keys = cluster.open_session("eu-1"), [f"season_{season}:{index}" for index in range(KEY_COUNT)]
    for start in range(0, KEY_COUNT, STEP_KEY_COUNT):
        step_keys = keys[start : start + STEP_KEY_COUNT] * MEMBER_COUNT
        write_with_retries(connection, [("SADD", key, os.urandom(1000)) for key in step_keys])
    if IS_CONTROL:
        write_with_retries(connection, [("SEAL", key) for key in keys])
    cluster.run_latchdb("schema", "seal", f"season_{season}", "--yes", at="eu-1")

    def list_winners() -> list[str]:
        page = connection.execute_command("FEED", f"race_{season}", "payer")
        return [event[0] for event in page[1]] if isinstance(page, list) else []

    require_equal(wait_until(lambda: len(list_winners()) == WINNER_COUNT, 20), True, "events of the race")
    write_with_retries(connection, [("FEEDACK", f"race_{season}", "payer", *list_winners())])


def check_repair(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options(SETTINGS), schema=SCHEMA)
    for season in range(SEASON_COUNT):
        write_season(cluster, season)
    time.sleep(4)
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.start_replicas("eu-3")
    peak_bytes, status, deadline = 0, {}, time.monotonic() + 40
    while not status.get("is_ready") and time.monotonic() < deadline:
        status = cluster.get_status("eu-3")
        peak_bytes = max(peak_bytes, status.get("memory_bytes", 0))
    has_delta = "installed a state delta" in (cluster.directory / "eu-3.log").read_text()
    require_equal(has_delta, True, "installation of a state delta")
    summary = f"the store of eu-3 reached {peak_bytes >> 20} MiB, expected less than {2 * MEMORY_LIMIT_BYTES >> 20}"
    return Verdict(peak_bytes < 2 * MEMORY_LIMIT_BYTES, summary)


run_checks(check_repair)

"""While a tally from release 0.2.0 (`LATCHDB_0_2_0`) switches to the keyed hash, each event counts once.

Steps: count wins in two regions, 300 ms apart, and upgrade. Let the first tallies become cold. Send each further event to both
regions, 120 ms apart, before, during and after the activation of wire version 7, which the late start of eu-3 causes.
Then send every event again, also after a restore.
Promises: G6.
Expected: each total is the number of distinct events.

Tags: wrong, no_control
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from fault_steps import retry_update
from harness import BINARY, EU_NAMES, US_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster
from upgrade_support import start_executable, upgrade_without_member, use_executable

NAMES = (*EU_NAMES, *US_NAMES)
SCHEMA = 'keyspaces.wins = { type = "tally", progress_cap = 1000000 }'
COLD_KEYS, COLD_EVENT_COUNT = [f"wins:cold-{index}" for index in range(20)], 100
COLD_UPDATES = [update for key in COLD_KEYS for update in build_tallies(key, COLD_EVENT_COUNT)]


def deliver_event(cluster: Cluster, name: str, event_id: int, delay_seconds: float) -> None:
    time.sleep(delay_seconds)
    retry_update(cluster, name, "TALLY", "wins:ada", event_id)


def send_events(cluster: Cluster, stop: threading.Event) -> int:
    """Each region is first in turn. The second delivery arrives before the first has crossed the link."""
    with ThreadPoolExecutor(300) as pool:
        results = []
        while not stop.wait(0.02):
            event_id = len(results) // 2
            deliveries = zip(("eu-2", "us-2"), (0, 0.12) if event_id % 2 else (0.12, 0), strict=True)
            results += [pool.submit(deliver_event, cluster, name, event_id, delay) for name, delay in deliveries]
        return len([result.result() for result in results]) // 2


def check_totals(cluster: Cluster, names: tuple[str, ...], event_count: int) -> Verdict:
    cluster.write_updates(names[-1], *COLD_UPDATES, *build_tallies("wins:ada", event_count))
    cluster.write_updates(names[-1], ("TALLY", "wins:last", len(names)))
    cluster.require_replies(names, ("CONTAINS", "wins:last", len(names)), 1)
    expected = {"wins:ada": event_count} | dict.fromkeys(COLD_KEYS, COLD_EVENT_COUNT)
    totals = {key: cluster.execute_command(names[0], "PROGRESS", key) for key in expected}
    wrong_totals = {key: (total, expected[key]) for key, total in totals.items() if total != expected[key]}
    return Verdict(not wrong_totals, f"{event_count} events; wrong totals with the expected ones: {wrong_totals}")


def check_rekeying(cluster: Cluster) -> Verdict:
    with use_executable(os.environ["LATCHDB_0_2_0"]):
        options = ("--round-trip-ms", 300, "--set", "settings.eviction_threshold_bytes=1")
        cluster.start_regions("eu,us", *options, schema=SCHEMA)
        cluster.write_updates("eu-1", *COLD_UPDATES)
    cluster.kill_replicas(*NAMES)
    upgrade_without_member(cluster, "eu-3")
    are_cold = wait_until(lambda: cluster.get_status("us-3")["cold_file_count"] > 0, 60)
    require_equal(are_cold, True, "a cold file at us-3")
    stop = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(send_events, cluster, stop)
        try:
            time.sleep(1)
            require_equal(cluster.get_status("eu-1")["wire_version"], 4, "the wire version without eu-3")
            start_executable(cluster, BINARY, "eu-3")
            is_active = wait_until(lambda: cluster.get_status("eu-1")["wire_version"] == 7, 60)
            require_equal(is_active, True, "the automatic activation of wire version 7")
            version = cluster.get_status("eu-1")["newest_wire_version"]
            cluster.run_latchdb("replica", "activate-version", version, at="eu-1")
            time.sleep(1)
        finally:
            stop.set()
    if not (verdict := check_totals(cluster, NAMES, load.result())).holds:
        return verdict
    cluster.run_latchdb("backup", "rekeyed.backup", at="eu-1")
    start_restored_cluster(cluster, "rekeyed.backup", "--regions", "eu")
    return check_totals(cluster, EU_NAMES, load.result())


run_checks(check_rekeying)

"""A large cold key is loaded, and fires its trigger, while its keyspace keeps flushing.

Steps: the tally `wins:clan` has 1,999,999 of the 2,000,000 events of a prize, and its event IDs move to disk. One client
then writes events of other keys at a steady rate. `wins:clan` gets its last event, which is acknowledged. For 8 s,
sessions with that update's token send `ATLEAST` and `FEED` to every replica. The client then stops, and they repeat.
Promises: R3 (eviction changes no answer; a request for a cold key waits for one read), G4 and F2.
Expected: every replica replies 1, and delivers the event, while the client writes.
With CONTROL=1, the client writes the same events to another keyspace, which is flushed as often.

Tags: hang
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from convergence import write_with_retries
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
THRESHOLD, OBSERVATION_SECONDS = 2_000_000, 8
SCHEMA = f"""
[keyspaces]
wins = {{ type = "tally", triggers.prize = {{ at_least = {THRESHOLD}, groups = ["payer"] }} }}
kills = {{ type = "tally" }}
"""


def write_other_events(cluster: Cluster, stop: threading.Event) -> None:
    connection, keyspace, start = cluster.open_session("eu-2"), "kills" if IS_CONTROL else "wins", 0
    while not stop.wait(0.005):
        connection.execute_pipeline([("TALLY", f"{keyspace}:{i // 20 % 2000}", i) for i in range(start, start + 500)])
        start += 500


def poll_prize(cluster: Cluster, name: str, token: str) -> tuple[object, int]:
    """Returns the last result of `ATLEAST` and the last number of events, once both are 1 or after the timeout."""
    session, deadline = cluster.open_session(name), time.monotonic() + OBSERVATION_SECONDS
    require_equal(session.execute_command("SESSION", token), "OK", "SESSION")
    while True:
        answer = session.execute_command("ATLEAST", "wins:clan", THRESHOLD)
        page = session.execute_command("FEED", "prize", "payer")
        result = (answer, len(page[1]) if isinstance(page, list) else 0)
        if result == (1, 1) or time.monotonic() > deadline:
            return result


def poll_replicas(cluster: Cluster, token: str) -> list[tuple[object, int]]:
    with ThreadPoolExecutor(len(EU_NAMES)) as pool:
        return list(pool.map(lambda name: poll_prize(cluster, name, token), EU_NAMES))


def check_large_tally(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--set", "settings.eviction_threshold_bytes=100000", schema=SCHEMA)
    connection = cluster.open_session("eu-1")
    for start in range(1, THRESHOLD, 50_000):
        event_ids = range(start, min(start + 50_000, THRESHOLD))
        write_with_retries(connection, [("TALLY", "wins:clan", event_id) for event_id in event_ids])
    time.sleep(6)
    stop = threading.Event()
    writer = threading.Thread(target=write_other_events, args=(cluster, stop), daemon=True)
    writer.start()
    time.sleep(3)
    write_with_retries(connection, [("TALLY", "wins:clan", "last")])
    token = connection.execute_command("SESSION")
    results = poll_replicas(cluster, token)
    stop.set()
    writer.join()
    expected = [(1, 1)] * len(EU_NAMES)
    require_equal(poll_replicas(cluster, token), expected, "(ATLEAST, event count) after the other writes")
    summary = f"(ATLEAST, event count) of each replica is {results} within {OBSERVATION_SECONDS} s, expected {expected}"
    return Verdict(results == expected, summary)


run_checks(check_large_tally)

"""A finisher ranks after the one whose token it has, even if the clocks of its region are a minute behind.

Steps: cut eu off from us, advance the monotonic clocks of us by 60 s, and finish a key there. With that token, finish keys in
eu through RESP, HTTP and the Python library, one of them with a forwarded increment. Heal, and retry what has failed. In the second
check, eu catches up by a state delta, and evicts all that it can. CONTROL=1 advances no clock.
Promises: Q34, G13.
Expected: the key of us ranks first. Unlike in a cluster with level clocks, only the token can cause that.

Tags: wrong
"""

import contextlib
import secrets
import time
from collections.abc import Callable
from functools import partial

from clock_faults import advance_clocks, enable_clock_faults
from convergence import build_options
from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, import_client, require_equal, run_checks, wait_until
from race_order import check_order, post_after, send_after

latchdb = import_client()

SCHEMA = """
[keyspaces.badges]
type = "set"
[keyspaces.kills]
type = "counter"
triggers.race = { at_least = 1, first = 100, groups = ["payer"] }
"""
STATE_DELTA_SETTINGS = {
    "replication.cache_bytes_per_region": 4096,
    "replication.state_delta_threshold_bytes": 8192,
    "eviction_threshold_bytes": 1,
}
CLOCK_OFFSET_MS = 0 if IS_CONTROL else 60_000


def build_finishers(cluster: Cluster, token: str) -> dict[str, Callable[[], object]]:
    """Returns a function for each key that finishes it in eu, and raises an exception unless it is acknowledged."""
    writer_id = cluster.execute_command("eu-1", "WRITER")
    item = {"command": "incrby", "key": "kills:http", "amount": 1, "writer_id": writer_id, "sequence": 3}
    client = latchdb.Client([cluster.get_address("eu-3")], latchdb.ClientOptions(max_retry_count=0))

    def send_increment(name: str, key: str, sequence: int) -> str:
        return send_after(cluster.open_session(name), token, ("INCRBY", key, 1, "DOT", writer_id, sequence))

    return {
        "kills:resp": partial(send_increment, "eu-1", "kills:resp", 1),
        "kills:forwarded": partial(send_increment, "eu-2", "kills:forwarded", 2),
        "kills:http": partial(post_after, cluster, "eu-1", token, [item]),
        "kills:library": partial(client.create_session(token).increment_counter, "kills:library"),
    }


def count_events(cluster: Cluster, name: str) -> int:
    events = read_events(cluster, name, "race", "payer")
    return len(events) if isinstance(events, list) else 0


def check_finishers(has_state_delta: bool, cluster: Cluster) -> Verdict:
    enable_clock_faults(cluster)
    cluster.start_regions("eu,us", *build_options(STATE_DELTA_SETTINGS if has_state_delta else {}), schema=SCHEMA)
    cluster.run_action("partition", "eu", "us")
    advance_clocks(cluster, US_NAMES, CLOCK_OFFSET_MS)
    connection = cluster.open_session("us-1")
    for index in range(200 * has_state_delta):
        connection.execute_pipeline([("SADD", f"badges:{index}", secrets.token_hex(64)) for _ in range(100)])
    token = send_after(connection, "new", ("INCRBY", "kills:first", 1, "DOT", connection.execute_command("WRITER"), 1))
    finishers = build_finishers(cluster, token)
    keys = list(finishers)

    def send_remaining_finishers() -> bool:
        for key in list(finishers):
            with contextlib.suppress(RuntimeError, latchdb.CommandError):
                finishers[key]()
                del finishers[key]
        return not finishers

    send_remaining_finishers()
    time.sleep(6 * has_state_delta)  # A heal delivers the bytes in flight, unless their connection has timed out.
    cluster.run_action("heal")
    require_equal(wait_until(send_remaining_finishers, 20), True, "an acknowledgement of each finisher")
    for name in cluster.replicas:
        has_events = wait_until(lambda: count_events(cluster, name) == 1 + len(keys), 30)
        require_equal(has_events, True, f"an event for each finisher at {name}")
    verdicts = [check_order(cluster, {"race": ["kills:first", key]}) for key in keys]
    if has_state_delta:
        require_equal(any(cluster.get_counter(name, "state_deltas") for name in EU_NAMES), True, "a state delta in eu")
    failures = [verdict.summary for verdict in verdicts if not verdict.holds]
    return Verdict(not failures, f"{len(failures)} of {len(keys)} finishers rank too early: {failures[:1]}")


run_checks(partial(check_finishers, False), partial(check_finishers, True))

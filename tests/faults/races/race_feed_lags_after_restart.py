"""After a restart, a replica replies LAGGING instead of an empty page for as long as keys keep finishing a race.

Steps: two regions, 200 ms apart, and 50 finishers a second. eu-3 is restarted once, and is ready again. For 20 s, a
consumer then polls a shard without events there. With CONTROL=1, eu-3 is not restarted.
Promise: docs/commands.md#queries (FEED replies LAGGING only in a minority, while it reads cold keys, or while it
evaluates existing keys for a new group or after `schema seal`) and G8.
Expected: empty pages, as at the other replicas.

Tags: promise
"""

import itertools
import os
import threading
import time

from harness import Cluster, Error, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
[keyspaces.wins]
type = "tally"
triggers.race = { at_least = 1, first = 100000, groups = ["payer"] }
"""


def write_finishers(cluster: Cluster, stop: threading.Event) -> None:
    connection = cluster.open_session("eu-1")
    for index in itertools.takewhile(lambda _: not stop.wait(0.02), itertools.count()):
        connection.execute_command("TALLY", f"wins:{index}", "match")


def poll_feed(cluster: Cluster, name: str) -> object:
    """Reads one of 1,024 shards from its start, and acknowledges its events."""
    reply = cluster.execute_command(name, "FEED", "race", "payer", "SHARD", 0, 1024)
    if isinstance(reply, list) and reply[1]:
        cluster.execute_command(name, "FEEDACK", "race", "payer", *(event[0] for event in reply[1]))
    return reply


def check_feed(cluster: Cluster) -> Verdict:
    options = ("--round-trip-ms", 200, "--set", "settings.checkpoint_interval_ms=1000")
    cluster.start_regions("eu,us", *options, schema=SCHEMA)
    time.sleep(3)
    stop = threading.Event()
    threading.Thread(target=write_finishers, args=(cluster, stop), daemon=True).start()
    has_checkpoint = wait_until(lambda: cluster.get_counter("eu-3", "checkpoints") >= 3, 20)
    require_equal(has_checkpoint, True, "checkpoints of eu-3")
    if not IS_CONTROL:
        cluster.kill_replicas("eu-3")
        cluster.start_replicas("eu-3")
        cluster.require_readiness("eu-3")
    time.sleep(8)
    deadline, replies = time.monotonic() + 20, {"eu-2": [], "eu-3": []}
    while time.monotonic() < deadline:
        for name, name_replies in replies.items():
            name_replies.append(poll_feed(cluster, name))
        time.sleep(0.5)
    stop.set()
    counts = {name: name_replies.count(Error("LAGGING")) for name, name_replies in replies.items()}
    require_equal(counts["eu-2"], 0, "LAGGING replies of eu-2")
    return Verdict(counts["eu-3"] <= 1, f"LAGGING replies to {len(replies['eu-3'])} polls: {counts}, expected none")


run_checks(check_feed)

"""A race that is added to cold keys accepts finishers while another keyspace keeps eviction busy.

Steps: 20,000 closed keys are cold, and open keys exceed eviction_threshold_bytes. One connection keeps filling rounds
of another keyspace, all of which are acknowledged. A race is added, and a new key's finisher is retried for 20 s.
With CONTROL=1, the same load goes to a keyspace that is never evicted.
Promise: docs/data-modelling.md#races (finishers are refused only while the trigger is evaluated on the existing keys).
Expected: the evaluation ends, which takes about 1 s, and the finisher gets OK.

Tags: hang
"""

import itertools
import os
import threading
import time

from harness import Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
KEY_COUNT, TIMEOUT_SECONDS = 20_000, 20
SCHEMA = """
[keyspaces.badges]
type = "set"

[keyspaces.rounds]
type = "slots(1)"

[keyspaces.best]
type = "max"
sealable = true
"""
RACE = 'triggers.race = { at_least = 1, first = 50000, groups = ["payer"] }\n'


def write_load(cluster: Cluster, stop: threading.Event, reply_counts: dict[str, int]) -> None:
    connection, indexes, value = cluster.open_session("eu-2"), itertools.count(), "v" * 400
    while not stop.is_set():
        names = list(itertools.islice(indexes, 200))
        updates = [("SADD", "badges:hot", value) if IS_CONTROL else ("FILL", f"rounds:{n}", 0, value) for n in names]
        for reply in connection.execute_pipeline(updates):
            reply_counts[repr(reply)] = reply_counts.get(repr(reply), 0) + 1


def check_finisher(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--set", "settings.eviction_threshold_bytes=500000", schema=SCHEMA)
    keys = [f"best:{index}" for index in range(KEY_COUNT)]
    cluster.write_updates("eu-1", *[update for key in keys for update in (("MAX", key, 1), ("SEAL", key))])
    cluster.open_session("eu-1").execute_pipeline([("SADD", f"badges:{index}", "x" * 1000) for index in range(1000)])
    is_cold = wait_until(lambda: cluster.get_status("eu-1")["cold_key_count"] >= KEY_COUNT * 0.9, 30)
    require_equal(is_cold, True, "eviction of the closed keys")
    stop, reply_counts = threading.Event(), {}
    thread = threading.Thread(target=write_load, args=(cluster, stop, reply_counts), daemon=True)
    thread.start()
    time.sleep(2)
    cluster.run_latchdb("schema", "apply", cluster.write_file("race.toml", SCHEMA + RACE), "--backfill", at="eu-1")
    start_time, finisher = time.monotonic(), ("MAX", "best:new", 1)
    (reply,) = cluster.wait_for_replies(["eu-1"], finisher, "OK", TIMEOUT_SECONDS)
    summary = f"the finisher gets {reply!r} after {time.monotonic() - start_time:.1f} s, expected 'OK'"
    stop.set()
    thread.join()
    return Verdict(reply == "OK", f"{summary}; replies to the load: {reply_counts}")


run_checks(check_finisher)

"""An update that waits for a `FILL` of its key gets `REFUSED` if that has a transient error, also in a later request.

Steps: the home region eu of a `slots(1)` round is 100 ms from us. One connection to us-1 sends `FILL key 0 a` for 30 keys,
5 ms apart, while eu-1 is paused, and then `FILL key 0 b` for each.
With CONTROL=1, both commands of a key are in one write to the socket, and eu-1 is paused too.
Promise: Q21: no update passes the last `FILL` of its key, even if forwarded. Expected: no round is final with b, or in conflict.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks

KEYS = [f"home:{index}" for index in range(30)]


def check_fill_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 100)
    cluster.require_replies(["us-1"], ("FILL", "home:setup", 0, "a"), "OK")
    connection = cluster.open_session("us-1")
    cluster.run_action("pause", "eu-1")
    for key in KEYS:
        connection.send_commands([("FILL", key, 0, value) for value in ("ab" if IS_CONTROL else "a")])
        time.sleep(0.005)
    if not IS_CONTROL:
        connection.send_commands([("FILL", key, 0, "b") for key in KEYS])
    replies = [connection.read_reply() for _ in KEYS * 2]
    replies = (replies[::2], replies[1::2]) if IS_CONTROL else (replies[: len(KEYS)], replies[len(KEYS) :])
    cluster.run_action("resume", "eu-1")
    values = [cluster.execute_command("us-1", "FINAL", key, "WAIT", 500) for key in KEYS]
    wrong_rounds = [entry for entry in zip(KEYS, *replies, values, strict=True) if entry[3] not in (["a"], None)]
    return Verdict(not wrong_rounds, f"{len(wrong_rounds)} wrong rounds (key, replies, FINAL): {wrong_rounds[:3]}")


run_checks(check_fill_order)

"""A token that a replica cannot apply fails only its own session's finishers, and slows no other update.

Steps: cut eu from us, and finish a key in us. With that token, send eu-1 updates through `AFTER`, `SESSION`, HTTP and the
Python library: one that finishes a key, one that finishes none, and one that finishes a key of a race whose home is eu.
Another session's finisher shares the pipeline with `AFTER`. Then heal, and retry. CONTROL=1 cuts nothing.
Promise: Q34. Expected: only the first kind is refused, every reply takes under 1 s, and the retries rank after the key of us.

Tags: promise
"""

import json
import time
from functools import partial

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, require_equal, run_checks, wait_until
from race_order import check_order, send_after
from resp import Error

latchdb = import_client()

SCHEMA = """
[keyspaces.wins]
type = "tally"
triggers.race = { at_least = 2, first = 100, groups = ["payer"] }
[keyspaces.local]
type = "tally"
home_region = "eu"
triggers.local = { at_least = 2, first = 100, groups = ["payer"] }
"""
INTERFACES = ("after", "session", "http", "library")


def is_acknowledged(cluster: Cluster, interface: str, token: str, key: str, amount: int) -> bool:
    connection, command = cluster.open_session("eu-1"), ("TALLY", key, "match", amount)
    if interface == "after":
        other_command = ("TALLY", f"wins:other-{key}", "match", 2, "AFTER", "new")
        reply, other_reply = connection.execute_pipeline([(*command, "AFTER", token), other_command])
        require_equal(isinstance(other_reply, Error), False, "an error of the other session")
        return not isinstance(reply, Error)
    if interface == "session":
        return connection.execute_pipeline([("SESSION", token), command]) == ["OK", "OK"]
    if interface == "http":
        body = {"updates": [{"command": "tally", "key": key, "event_id": "match", "amount": amount}], "after": token}
        return json.loads(cluster.send_http_request("eu-1", "/v1/updates", body)).get("error") is None
    client = latchdb.Client([cluster.get_address("eu-1")], latchdb.ClientOptions(max_retry_count=0))
    try:
        client.create_session(token).tally_event(key, "match", amount)
    except latchdb.RefusedError:
        return False
    return True


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
    token = send_after(cluster.open_session("us-1"), "new", ("TALLY", "wins:first", "match", 2))
    time.sleep(3)
    for interface in INTERFACES:
        cases = (("wins:finisher", 2, IS_CONTROL), ("wins:unfinished", 1, True), ("local:finisher", 2, True))
        for prefix, amount, expected in cases:
            key, started_at = f"{prefix}-{interface}", time.monotonic()
            actual = is_acknowledged(cluster, interface, token, key, amount)
            seconds = time.monotonic() - started_at
            if actual != expected or seconds > 1:
                return Verdict(
                    False, f"acknowledgement of {key} is {actual} after {seconds:.2f} s, expected {expected}"
                )
    cluster.run_action("heal")
    keys = ["wins:first"]
    for interface in INTERFACES:
        keys.append(f"wins:finisher-{interface}")
        is_retried = wait_until(partial(is_acknowledged, cluster, interface, token, keys[-1], 2), 15)
        require_equal(is_retried, True, f"the retry of {keys[-1]}")
    return check_order(cluster, {"race": keys})


run_checks(check_replies)

"""An update that follows a `SEAL` in a pipeline does not count when that `SEAL` is refused for an earlier update's error.

Steps: pause the replica that owns a writer. Send an increment of that writer, a `SEAL`, and a late increment of another
writer: in one RESP write, in two, and in one HTTP request. Resume, and retry the first two. CONTROL=1 pauses nothing.
Promise: Q21.
Expected: the late increment gets an error, and the final value lacks it.

Tags: wrong
"""

import json
import time
from functools import partial

from harness import Cluster, Verdict, run_checks, wait_until
from mock_environment import IS_CONTROL
from resp import Error

LATE_AMOUNT = 100


def check_late_update(form: str, cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces.shots]\ntype = "counter"\nsealable = true')
    connection = cluster.open_session("eu-1")
    paused_writer, own_writer = (cluster.execute_command(name, "WRITER") for name in ("eu-3", "eu-1"))
    cluster.write_updates("eu-1", ("INCRBY", "shots:other", 1, "DOT", paused_writer, 1))
    if not IS_CONTROL:
        cluster.run_action("pause", "eu-3")
    commands = [
        ("INCRBY", "shots:a", 5, "DOT", paused_writer, 2),
        ("SEAL", "shots:a"),
        ("INCRBY", "shots:a", LATE_AMOUNT, "DOT", own_writer, 1),
    ]
    if form == "HTTP":
        names = ("key", "amount", None, "writer_id", "sequence")
        updates = [
            {"command": verb.lower(), **{name: value for name, value in zip(names, values, strict=False) if name}}
            for verb, *values in commands
        ]
        results = json.loads(cluster.send_http_request("eu-1", "/v1/updates", {"updates": updates}))["results"]
        replies = [result["status"] for result in results]
    else:
        for fragment in [commands] if form == "one write" else [commands[:1], commands[1:]]:
            connection.send_commands(fragment)
            time.sleep(0.02)
        replies = [connection.read_reply() for _ in commands]
    if not IS_CONTROL:
        cluster.run_action("resume", "eu-3")
    for command in commands[:2]:
        wait_until(lambda: cluster.execute_command("eu-1", *command) in ("OK", Error("SEALED")), 20)
    value = cluster.execute_command("eu-1", "FINAL", "shots:a", "WAIT", 20000)
    return Verdict(value < LATE_AMOUNT, f"{form}: FINAL is {value} after the replies {replies!r}")


run_checks(*(partial(check_late_update, form) for form in ("one write", "two writes", "HTTP")))

"""A pipelined `SEAL` is refused after a transient error of its key's update, however the network divides the pipeline.

Steps: at eu-1, send an increment whose writer belongs to us, which gets `WRONGREGION` at once. Send the `SEAL` 20 ms later, as
a second TCP window or a retransmission would, and only then read the replies. CONTROL=1 sends both in one write.
Promise: Q35.
Expected: the `SEAL` fails, so the retry of the increment in us counts.

Tags: wrong
"""

import time

from harness import Cluster, Verdict, run_checks
from mock_environment import IS_CONTROL


def check_seal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema='[keyspaces.shots]\ntype = "counter"\nsealable = true')
    connection = cluster.open_session("eu-1")
    commands = [("INCRBY", "shots:a", 5, "DOT", cluster.execute_command("us-1", "WRITER"), 1), ("SEAL", "shots:a")]
    for fragment in [commands] if IS_CONTROL else [commands[:1], commands[1:]]:
        connection.send_commands(fragment)
        time.sleep(0.02)
    replies = [connection.read_reply() for _ in commands]
    value = connection.execute_command("FINAL", "shots:a", "WAIT", 1000)
    retry_reply = cluster.execute_command("us-1", *commands[0])
    return Verdict(
        retry_reply == "OK", f"FINAL is {value} after the replies {replies!r}, and the retry gets {retry_reply!r}"
    )


run_checks(check_seal)

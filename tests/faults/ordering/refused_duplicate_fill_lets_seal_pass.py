"""A `SEAL` is refused after a failed `FILL` of its key, also if the pipeline has repeated that `FILL` in vain.

Steps: pause eu-2 and eu-3. Send a `FILL` to eu-1, and the same one again before its reply. Both fail. Resume the peers, and
send `SEAL` on that connection within 5 s. CONTROL=1 does not repeat the `FILL`.
Promise: Q35. Expected: the `SEAL` gets `REFUSED`.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error

SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)", requires_seal = true }\n'
FILL = ("FILL", "rounds:1", 0, "ada")


def check_seal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    cluster.require_replies(["eu-1"], ("FILL", "rounds:0", 0, "ada"), "OK")
    connection, fill_count = cluster.open_session("eu-1"), 1 if IS_CONTROL else 2
    cluster.run_action("pause", "eu-2", "eu-3")
    for _ in range(fill_count):
        connection.send_commands([FILL])
        time.sleep(0.05)
    replies = [connection.read_reply() for _ in range(fill_count)]
    failure_time = time.monotonic()
    cluster.run_action("resume", "eu-2", "eu-3")
    require_equal(replies, [Error("UNKNOWN"), Error("REFUSED")][:fill_count], "the replies to the fills")
    cluster.require_replies(["eu-1"], ("FILL", "rounds:0", 0, "ada"), "OK")
    reply = connection.execute_command("SEAL", "rounds:1")
    require_equal(time.monotonic() - failure_time < 5, True, "a SEAL within 5 s")
    return Verdict(reply == Error("REFUSED"), f"the SEAL got {reply} after {replies}, expected REFUSED")


run_checks(check_seal)

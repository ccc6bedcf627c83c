"""A session reads its own increment if the home region has sent that increment to the region of its writer and back.

Steps: `shots` has the home region us, and the round trip between regions is 20 ms. Block the link between us-1 and
us-2. Take a writer at eu-1, and use it at once at us-2, which has not applied its registration. us-2 forwards the
increment to eu, eu returns it to us, and us-1 logs it. Read the key in the same session at us-2.
With CONTROL=1, us-2 has applied the registration before the increment arrives.
Promises: B13, G4. Expected: after `OK`, `ATLEAST` replies 1 or `LAGGING`, never nil.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from resp import Error

ATTEMPT_COUNT = 8
SCHEMA = 'keyspaces.shots = { type = "counter", home_region = "us" }'


def check_session(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 20, schema=SCHEMA)
    issuer = cluster.open_session("eu-1")
    sessions = [cluster.open_session("us-2") for _ in range(ATTEMPT_COUNT)]
    if IS_CONTROL:
        writer = issuer.execute_command("WRITER")
    time.sleep(1)
    cluster.run_action("partition", "us-1", "us-2")
    if not IS_CONTROL:
        writer = issuer.execute_command("WRITER")
    for index, session in enumerate(sessions):
        key = f"shots:{index}"
        session.send_commands([("INCRBY", key, 1, "DOT", writer, index + 1), ("ATLEAST", key, 1)])
    replies = [(session.read_reply(), session.read_reply()) for session in sessions]
    holds = all(update != "OK" or query in (1, Error("LAGGING")) for update, query in replies)
    return Verdict(holds, f"INCRBY and ATLEAST reply {replies}, expected no nil after OK")


run_checks(check_session, check_session, check_session)

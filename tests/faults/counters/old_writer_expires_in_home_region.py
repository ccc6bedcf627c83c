"""A home region accepts the first increment of an old writer, although it has forgotten writers of its own.

Steps: us issues its only writer, which increments `shots` throughout. Clients of eu take 29,000 writers. The writer of
us then increments `duels`, whose home region is eu, for the first time.
Promises: Q7 and docs/guarantees.md#counter-retries (the 20,000 most recently used writers of each region are
remembered).
Expected: `OK`.
With CONTROL=1, the clients of us take those writers instead.

Tags: promise
"""

import os

from convergence import write_with_retries
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nshots = { type = "counter" }\nduels = { type = "counter", home_region = "eu" }\n'


def check_first_home_increment(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    connection, others = cluster.open_session("us-1"), cluster.open_session("us-2" if IS_CONTROL else "eu-1")
    writer_id, sequence, issued_count = connection.execute_command("WRITER"), 0, 0
    require_equal(type(writer_id), str, "WRITER")
    while issued_count < 29_000:
        issued_count += sum(isinstance(reply, str) for reply in others.execute_pipeline([("WRITER",)] * 1000))
        sequence += 1
        write_with_retries(connection, [("INCRBY", "shots:ada", 1, "DOT", writer_id, sequence)])
    replies = []

    def increment_duels() -> bool:
        replies.append(connection.execute_command("INCRBY", "duels:ada", 1, "DOT", writer_id, sequence + 1))
        return replies[-1] in ("OK", Error("EXPIRED"))

    require_equal(wait_until(increment_duels, 20), True, "a definite reply to the increment of duels")
    write_with_retries(connection, [("INCRBY", "shots:ada", 1, "DOT", writer_id, sequence + 2)])
    summary = f"the increment of duels got {replies[-1]!r}, between two of shots that got OK; expected OK"
    return Verdict(replies[-1] == "OK", summary)


run_checks(check_first_home_increment)

"""A `SEAL` succeeds once a refused increment of its connection has been repeated there with the dot of a new writer.

Steps: take a writer in us. At eu-1, its `INCRBY` gets `WRONGREGION`. On the same connection, take a new writer, and repeat the
increment with it. Repeat the `SEAL` of the key there for 12 s. There is no fault. CONTROL=1 leaves the first attempt out.
Promises: Q2, Q35, and the message of `WRONGREGION` ("retry there, or use WRITER").
Expected: a `SEAL` gets `OK`.

Tags: hang
"""

from fault_steps import IS_CONTROL, create_writer, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error


def check_seal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema='[keyspaces.shots]\ntype = "counter"\nsealable = true')
    foreign_writer_id = create_writer(cluster, "us-1")
    retry_update(cluster, "eu-1", "SEAL", "shots:other")
    connection = cluster.open_session("eu-1")
    if not IS_CONTROL:
        reply = connection.execute_command("INCRBY", "shots:a", 5, "DOT", foreign_writer_id, 1)
        require_equal(reply, Error("WRONGREGION"), "the increment with the writer of us")
    writer_id = connection.execute_command("WRITER")
    require_equal(connection.execute_command("INCRBY", "shots:a", 5, "DOT", writer_id, 1), "OK", "the new increment")
    replies = []

    def send_seal() -> bool:
        replies.append(connection.execute_command("SEAL", "shots:a"))
        return replies[-1] == "OK"

    return Verdict(wait_until(send_seal, 12), f"the last of {len(replies)} SEALs gets {replies[-1]}, expected OK")


run_checks(check_seal)

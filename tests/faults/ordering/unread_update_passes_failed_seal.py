"""An update gets `REFUSED` after a transient error of an earlier `SEAL` of its key, also if it is still in the socket then.

Steps: pause the replica that owns a writer. Send one pipeline: an increment of that writer, a `SEAL`, an `ATLEAST` and an
increment of another key, 280 kB of `PING`s, and a late increment of another writer. The `ATLEAST` and that increment block
the parser, so the replica has read only part of the pipeline at the error. Resume, and retry the first two in their order.
CONTROL=1 omits the `PING`s.
Promises: Q21 and Q36; docs/commands.md#pipelines: "no update overtakes the retry of one with a transient error".
Expected: the final counter lacks the late increment.

Tags: wrong
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

PING_COUNT = 0 if IS_CONTROL else 20_000


def check_unread_update(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces.shots]\ntype = "counter"\nsealable = true')
    connection = cluster.open_session("eu-1")
    paused_writer, own_writer = (cluster.execute_command(name, "WRITER") for name in ("eu-3", "eu-1"))
    cluster.write_updates("eu-1", ("INCRBY", "shots:other", 1, "DOT", paused_writer, 1))
    cluster.run_action("pause", "eu-3")
    updates = [("INCRBY", "shots:ada", 5, "DOT", paused_writer, 2), ("SEAL", "shots:ada")]
    blockers = [("ATLEAST", "shots:bob", 5), ("INCRBY", "shots:bob", 1, "DOT", own_writer, 1)]
    late_update = ("INCRBY", "shots:ada", 100, "DOT", own_writer, 2)
    commands = [*updates, *blockers, *[("PING",)] * PING_COUNT, late_update]
    connection.send_commands(commands)
    replies = [connection.read_reply() for _ in commands]
    cluster.run_action("resume", "eu-3")
    for update in updates:
        is_settled = wait_until(lambda update=update: connection.execute_command(*update) == "OK", 30)
        require_equal(is_settled, True, f"OK for the retry of {update}")
    value = cluster.execute_command("eu-1", "FINAL", "shots:ada", "WAIT", 20_000)
    require_equal(type(value), int, "the type of the reply to FINAL")
    outcomes = [*replies[: len(updates)], replies[-1]]
    return Verdict(value == 5, f"FINAL of the counter is {value}, expected 5, after the replies {outcomes!r}")


run_checks(check_unread_update)

"""A session is told that its update was lost, although its token no longer names the stream of that update.

Steps: write a win at eu-1, which eu-2 mirrors. Kill eu-1, and wait until its stream is closed and retired. Read the win
at eu-3, which replaces the token. Kill the others before eu-3 has checkpointed the win, delete the data directories of
eu-1 and eu-2, and start all three. Continue the session at each replica, and run a new one.
Control: only the data directory of eu-1 is deleted.
Promise: G4.
Expected: the session reads its win, or gets `LAGGING`. Every replica serves the new session.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, query_replicas, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from resp import Command, Error, Reply

OLD_QUERY = ("ATLEAST", "wins:ada", 1)
NEW_QUERY = ("ATLEAST", "wins:bob", 1)


def query_session(cluster: Cluster, query: Command, token: Reply) -> list[Reply]:
    """Returns the answer of each replica, without its token."""
    replies = query_replicas(cluster, EU_NAMES, *query, "AFTER", token).values()
    return [reply[0] if isinstance(reply, list) else reply for reply in replies]


def check_sessions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    time.sleep(5)
    _, old_token = cluster.execute_command("eu-1", "TALLY", "wins:ada", "match", "AFTER", "new")
    time.sleep(1)
    cluster.kill_replicas("eu-1")
    time.sleep(5)
    answer, old_token = cluster.execute_command("eu-3", *OLD_QUERY, "AFTER", old_token)
    require_equal(answer, 1, "answer before the loss")
    cluster.kill_replicas("eu-2", "eu-3")
    cluster.delete_data(*EU_NAMES[: 1 if IS_CONTROL else 2])
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    retry_update(cluster, "eu-3", "TALLY", "wins:bob", "match")
    _, new_token = cluster.execute_command("eu-3", *NEW_QUERY, "AFTER", "new")
    time.sleep(3)

    old_answers, new_answers = (
        query_session(cluster, OLD_QUERY, old_token),
        query_session(cluster, NEW_QUERY, new_token),
    )
    return Verdict(
        all(answer in (1, Error("LAGGING")) for answer in old_answers) and new_answers == [1, 1, 1],
        f"the session gets {old_answers}, expected 1 or LAGGING; the new one gets {new_answers}, expected 1",
    )


run_checks(check_sessions)

"""A pipelined update does not deny a keyspace of which the query before it has read another key.

Steps: start regions eu and us with a round trip of 1.6 s. Start `schema apply` for a new keyspace at eu-1. After 0.5 s,
write an unrelated key at eu-1, and join that session at us-2. Send us-2 the pipeline `PROGRESS new:a`,
`TALLY new:b e1`. With CONTROL=1, the TALLY is sent after the reply to PROGRESS.
Promise: Q21 (a pipeline behaves as if its commands ran one at a time).
Expected: once PROGRESS has returned a value, the TALLY succeeds or gets a transient error.

Tags: wrong
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error, Reply

IS_CONTROL = os.environ.get("CONTROL") == "1"
ROUND_TRIP_MS = 1600
# The delay grows with each attempt, until the schema change arrives while the query waits.
WRITE_DELAY_SECONDS, DELAY_STEP_SECONDS = 0.5, 0.25
MIN_ATTEMPT_COUNT, MAX_ATTEMPT_COUNT = 3, 20


def run_attempt(cluster: Cluster, keyspace: str, delay_seconds: float) -> list[Reply]:
    """Returns the replies of us-2 to PROGRESS and TALLY, which are sent while `keyspace` is being added."""
    schema_path = cluster.write_file(f"{keyspace}.toml", f'[keyspaces.{keyspace}]\ntype = "tally(100)"\n')
    eu_connection, us_connection = cluster.open_session("eu-1"), cluster.open_session("us-2")
    commands = [("PROGRESS", f"{keyspace}:a"), ("TALLY", f"{keyspace}:b", "e1")]
    with ThreadPoolExecutor(1) as executor:
        schema_change = executor.submit(cluster.run_latchdb, "schema", "apply", schema_path, at="eu-1")
        time.sleep(delay_seconds)
        require_equal(eu_connection.execute_command("TALLY", "wins:other", keyspace), "OK", "TALLY at eu-1")
        token = eu_connection.execute_command("SESSION")
        require_equal(us_connection.execute_command("SESSION", token), "OK", "SESSION at us-2")
        if IS_CONTROL:
            replies = [us_connection.execute_command(*command) for command in commands]
        else:
            replies = us_connection.execute_pipeline(commands)
        schema_change.result()
    return replies


def check_pipelined_update(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema='[keyspaces.wins]\ntype = "tally(100)"\n')
    cluster.run_action("network", "--round-trip-ms", ROUND_TRIP_MS)
    update_replies = []
    for index in range(MAX_ATTEMPT_COUNT):
        if update_replies and index >= MIN_ATTEMPT_COUNT:
            break
        time.sleep(3)
        delay_seconds = WRITE_DELAY_SECONDS + index * DELAY_STEP_SECONDS
        query_reply, update_reply = run_attempt(cluster, f"season{index}", delay_seconds)
        print(f"attempt {index}: PROGRESS replies {query_reply}, TALLY replies {update_reply}")
        if not isinstance(query_reply, Error):
            update_replies.append(update_reply)
    require_equal(bool(update_replies), True, "PROGRESS returned a value in at least one attempt")
    summary = f"after PROGRESS returned a value, TALLY of another key replies {update_replies}, expected no ERR"
    return Verdict(Error("ERR") not in update_replies, summary)


run_checks(check_pipelined_update)

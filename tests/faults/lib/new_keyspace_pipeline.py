"""Sends a query and an update of a keyspace that arrives while the query waits for its session."""

import time
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL, read_local_schema
from harness import Cluster, Verdict, require_equal
from resp import Error, Reply

ROUND_TRIP_MS = 1600
# The delay grows with each attempt, until the schema change arrives while the query waits.
WRITE_DELAY_SECONDS, DELAY_STEP_SECONDS = 0.5, 0.25
MIN_ATTEMPT_COUNT, MAX_ATTEMPT_COUNT = 3, 20
# The time in which the replica reads the pipeline.
READ_SECONDS = 0.05
TRANSIENT_ERRORS = [Error(code) for code in ("UNKNOWN", "REFUSED", "OVERLOADED", "LAGGING")]


def run_attempt(
    cluster: Cluster, keyspace: str, delay_seconds: float, read_name: str, written_name: str
) -> tuple[bool, Reply, Reply]:
    """Returns whether us-2 lacked `keyspace` after the PROGRESS was sent, and its replies to PROGRESS and TALLY."""
    schema_path = cluster.write_file(f"{keyspace}.toml", f'[keyspaces.{keyspace}]\ntype = "tally(100)"\n')
    eu_connection, us_connection = cluster.open_session("eu-1"), cluster.open_session("us-2")
    query, update = ("PROGRESS", f"{keyspace}:{read_name}"), ("TALLY", f"{keyspace}:{written_name}", "e1")
    with ThreadPoolExecutor(1) as executor:
        schema_change = executor.submit(cluster.run_latchdb, "schema", "apply", schema_path, at="eu-1")
        time.sleep(delay_seconds)
        require_equal(eu_connection.execute_command("TALLY", "wins:other", keyspace), "OK", "TALLY at eu-1")
        token = eu_connection.execute_command("SESSION")
        require_equal(us_connection.execute_command("SESSION", token), "OK", "SESSION at us-2")
        us_connection.send_commands([query] if IS_CONTROL else [query, update])
        time.sleep(READ_SECONDS)
        lacked_keyspace = f"[keyspaces.{keyspace}]" not in read_local_schema(cluster, "us-2")
        query_reply = us_connection.read_reply()
        update_reply = us_connection.execute_command(*update) if IS_CONTROL else us_connection.read_reply()
        schema_change.result()
    require_equal(f"[keyspaces.{keyspace}]" in cluster.run_latchdb("schema", "show", at="eu-1"), True, "the schema")
    return lacked_keyspace, query_reply, update_reply


def check_pipelined_update(cluster: Cluster, read_name: str, written_name: str) -> Verdict:
    cluster.start_regions("eu,us", schema='[keyspaces.wins]\ntype = "tally(100)"\n')
    cluster.run_action("network", "--round-trip-ms", ROUND_TRIP_MS)
    update_replies, has_overlap = [], False
    for index in range(MAX_ATTEMPT_COUNT):
        if has_overlap and index >= MIN_ATTEMPT_COUNT:
            break
        time.sleep(3)
        delay_seconds = WRITE_DELAY_SECONDS + index * DELAY_STEP_SECONDS
        lacked_keyspace, query_reply, update_reply = run_attempt(
            cluster, f"season{index}", delay_seconds, read_name, written_name
        )
        print(f"attempt {index}: {lacked_keyspace=}, PROGRESS replies {query_reply}, TALLY replies {update_reply}")
        if not isinstance(query_reply, Error):
            update_replies.append(update_reply)
            has_overlap |= lacked_keyspace
    require_equal(has_overlap, True, "the keyspace arrived while a PROGRESS waited, in at least one attempt")
    summary = f"after PROGRESS returned a value, TALLY replies {update_replies}, expected OK or a transient error"
    return Verdict(all(reply in ["OK", *TRANSIENT_ERRORS] for reply in update_replies), summary)

"""A pipelined `SEAL` does not close a key whose earlier update had a transient error.

Steps: pause the replica that owns a writer. Send an `INCRBY` of that writer and a `SEAL`: in one pipeline, in one with a query
of the key between them, and in one HTTP request. CONTROL=1 pauses nothing.
Promise: Q35. Expected: the `SEAL` fails unless the increment got `OK`, and the retry of both counts the increment.

Tags: wrong
"""

import json
from functools import partial

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from mock_environment import IS_CONTROL


def send_updates(cluster: Cluster, form: str, writer_id: object) -> list[bool]:
    """Returns whether the increment and the `SEAL` are acknowledged."""
    if form == "http":
        increment = {"command": "incrby", "key": "shots:a", "amount": 5, "writer_id": str(writer_id), "sequence": 2}
        body = {"updates": [increment, {"command": "seal", "key": "shots:a"}]}
        results = json.loads(cluster.send_http_request("eu-1", "/v1/updates", body))["results"]
        return [result["status"] == "acknowledged" for result in results]
    queries = [("ATLEAST", "shots:a", 1)] if form == "query" else []
    commands = [("INCRBY", "shots:a", 5, "DOT", writer_id, 2), *queries, ("SEAL", "shots:a")]
    replies = cluster.open_session("eu-1").execute_pipeline(commands)
    return [replies[0] == "OK", replies[-1] == "OK"]


def check_seal(form: str, cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces.shots]\ntype = "counter"\nsealable = true')
    writer_id = cluster.execute_command("eu-3", "WRITER")
    cluster.write_updates("eu-1", ("INCRBY", "shots:other", 1, "DOT", writer_id, 1))
    if not IS_CONTROL:
        cluster.run_action("pause", "eu-3")
    is_counted, is_sealed = send_updates(cluster, form, writer_id)
    if not IS_CONTROL:
        cluster.run_action("resume", "eu-3")
    if is_sealed and not is_counted:
        return Verdict(False, f"{form}: the SEAL is acknowledged, and its increment is not")
    require_equal(wait_until(lambda: all(send_updates(cluster, form, writer_id)), 20), True, "the retry")
    return cluster.check_replies(["eu-1"], ("FINAL", "shots:a", "WAIT", 4000), 5)


run_checks(*(partial(check_seal, form) for form in ("pipeline", "query", "http")))

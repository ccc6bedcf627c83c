"""A pipelined `SEAL` does not close a key whose increment got `EXPIRED`.

Steps: leave 20,000 gaps in the sequence numbers of a writer. Send an `INCRBY` with one of the oldest and a `SEAL` in one
pipeline, with and without a query between them. Repeat both with a new writer. CONTROL=1 leaves no gap.
Promise: Q35. Expected: the final value includes the increment.

Tags: wrong
"""

from harness import Cluster, Verdict, require_equal, run_checks
from mock_environment import IS_CONTROL
from resp import Error


def send_updates(cluster: Cluster, key: str, writer_id: object, sequence: int) -> list[object]:
    queries = [("ATLEAST", key, 1)] if key == "shots:query" else []
    commands = [("INCRBY", key, 5, "DOT", writer_id, sequence), *queries, ("SEAL", key)]
    return cluster.open_session("eu-1").execute_pipeline(commands)


def check_seal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces.shots]\ntype = "counter"\nsealable = true')
    writer_id = cluster.execute_command("eu-1", "WRITER")
    sequences = [10 + index * (1 if IS_CONTROL else 2) for index in range(20_000)]
    cluster.write_updates("eu-1", *(("INCRBY", "shots:other", 1, "DOT", writer_id, number) for number in sequences))
    values = []
    for sequence, key in enumerate(("shots:plain", "shots:query"), 1):
        reply = send_updates(cluster, key, writer_id, sequence)[0]
        require_equal(reply, "OK" if IS_CONTROL else Error("EXPIRED"), "the first attempt")
        if not IS_CONTROL:
            send_updates(cluster, key, cluster.execute_command("eu-1", "WRITER"), 1)
        values.append(cluster.execute_command("eu-1", "FINAL", key, "WAIT", 4000))
    return Verdict(values == [5, 5], f"the final values are {values}, expected 5 each")


run_checks(check_seal)

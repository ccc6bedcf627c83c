"""A writer that waits in the race of one keyspace keeps its position in that of another.

Steps, without any fault: one HTTP request to eu-1 finishes two keys of `kills`, with a writer of eu-2 and then one of
eu-1. That second writer then finishes `ada` in a race with `first = 1` of another keyspace, and a third writer, also of
eu-1, finishes `bob` there. That is repeated for 6 races, and for 6 more with a RESP pipeline.
With CONTROL=1, eu-1 issues all writers.
Promises: Q21 (a pipeline acts as single commands in order), Q18, C11.
Expected: `ada` wins every race.

Tags: wrong
"""

import json
import os

from harness import Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
RACE_NAMES = {protocol: [f"{protocol}{index}" for index in range(6)] for protocol in ("http", "resp")}
SCHEMA = """
[keyspaces.shots]
type = "counter"
[keyspaces.kills]
type = "counter"
triggers.kills = { at_least = 100, first = 1000, groups = ["payer"] }
""" + "".join(
    f'[keyspaces.{name}]\ntype = "counter"\ntriggers.{name} = {{ at_least = 100, first = 1, groups = ["payer"] }}\n'
    for name in RACE_NAMES["http"] + RACE_NAMES["resp"]
)


def run_race(cluster: Cluster, protocol: str, race: str) -> str:
    writers = [cluster.execute_command(name, "WRITER") for name in ("eu-1" if IS_CONTROL else "eu-2", "eu-1", "eu-1")]
    for writer in writers:
        cluster.require_replies(["eu-1"], ("INCRBY", f"shots:{race}", 1, "DOT", writer, 1), "OK")
    cluster.require_replies(["eu-1"], ("ATLEAST", f"shots:{race}", 3), 1)
    increments = [
        (f"kills:{race}-first", writers[0], 2),
        (f"kills:{race}-second", writers[1], 2),
        (f"{race}:ada", writers[1], 3),
        (f"{race}:bob", writers[2], 2),
    ]
    connection = cluster.open_session("eu-1")
    if protocol == "http":
        updates = [
            {"command": "incrby", "key": key, "amount": 100, "writer_id": str(writer), "sequence": sequence}
            for key, writer, sequence in increments
        ]
        results = json.loads(cluster.send_http_request("eu-1", "/v1/updates", {"updates": updates}))["results"]
        require_equal([result.get("error") for result in results], [None] * 4, f"the errors of {race}")
    else:
        commands = [("INCRBY", key, 100, "DOT", writer, sequence) for key, writer, sequence in increments]
        require_equal(connection.execute_pipeline(commands), ["OK"] * 4, f"the increments of {race}")
    _, events = connection.execute_command("FEED", race, "payer", "WAIT", 20_000)
    require_equal(len(events), 1, f"event count of {race}")
    return events[0][0]


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    wrong_counts = {
        protocol: sum(run_race(cluster, protocol, race).endswith(":bob") for race in races)
        for protocol, races in RACE_NAMES.items()
    }
    return Verdict(not any(wrong_counts.values()), f"of 6 races each, bob wins {wrong_counts}, expected 0")


run_checks(check_race_order)

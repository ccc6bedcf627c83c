"""The first key of a pipeline wins a member count race whose members are added by `INCRBY` and by `MAX`.

Steps, without any fault: a key of a map of records finishes a race with `first = 1` once it has one member. One
connection to eu-1 pipelines an increment of `ada` with a writer of eu-2, and then a `MAX` of `bob`. That is repeated
for 12 races. With CONTROL=1, eu-1 issues the writer.
Promises: Q21 (a pipeline acts as single commands in order), Q18.
Expected: `ada` wins every race.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
RACE_NAMES = [f"race{index}" for index in range(12)]
SCHEMA = '[keyspaces.shots]\ntype = "counter"\n' + "".join(
    f'[keyspaces.{name}]\ntype = "map(record(kills: counter, best: max))"\n'
    f'triggers.{name} = {{ at_least = 1, first = 1, groups = ["payer"] }}\n'
    for name in RACE_NAMES
)


def run_race(cluster: Cluster, race: str) -> str:
    writer = cluster.execute_command("eu-1" if IS_CONTROL else "eu-2", "WRITER")
    cluster.require_replies(["eu-1"], ("INCRBY", f"shots:{race}", 1, "DOT", writer, 1), "OK")
    cluster.require_replies(["eu-1"], ("ATLEAST", f"shots:{race}", 1), 1)
    updates = [
        ("INCRBY", f"{race}:ada", 1, "AT", "troll", "AT", "kills", "DOT", writer, 2),
        ("MAX", f"{race}:bob", 1, "AT", "troll", "AT", "best"),
    ]
    connection = cluster.open_session("eu-1")
    require_equal(connection.execute_pipeline(updates), ["OK"] * 2, f"the updates of {race}")
    _, events = connection.execute_command("FEED", race, "payer", "WAIT", 20_000)
    require_equal(len(events), 1, f"event count of {race}")
    return events[0][0]


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    wrong_count = sum(run_race(cluster, race).endswith(":bob") for race in RACE_NAMES)
    return Verdict(wrong_count == 0, f"bob wins {wrong_count} of {len(RACE_NAMES)} races, expected 0")


run_checks(check_race_order)

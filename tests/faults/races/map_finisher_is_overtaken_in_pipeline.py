"""The first key of a pipeline wins a race on the member count of a `map(counter)`.

Steps, without any fault: a key finishes a race with `first = 1` once its map has two members. One connection to eu-1
pipelines two increments of `ada` with a writer of eu-2, and then two of `bob` with a writer of eu-1. That is repeated
for 12 races. With CONTROL=1, eu-1 issues both writers.
Promises: Q21 (a pipeline acts as single commands in order), Q18.
Expected: `ada` wins every race.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
RACE_NAMES = [f"race{index}" for index in range(12)]
SCHEMA = '[keyspaces.shots]\ntype = "counter"\n' + "".join(
    f'[keyspaces.{name}]\ntype = "map(counter)"\ntriggers.{name} = {{ at_least = 2, first = 1, groups = ["payer"] }}\n'
    for name in RACE_NAMES
)


def run_race(cluster: Cluster, race: str) -> str:
    writers = [cluster.execute_command(name, "WRITER") for name in ("eu-1" if IS_CONTROL else "eu-2", "eu-1")]
    for writer in writers:
        cluster.require_replies(["eu-1"], ("INCRBY", f"shots:{race}", 1, "DOT", writer, 1), "OK")
    cluster.require_replies(["eu-1"], ("ATLEAST", f"shots:{race}", 2), 1)
    increments = [
        ("INCRBY", f"{race}:{player}", 1, "AT", member, "DOT", writer, sequence)
        for player, writer in zip(("ada", "bob"), writers, strict=True)
        for sequence, member in enumerate(("dragon", "troll"), start=2)
    ]
    connection = cluster.open_session("eu-1")
    require_equal(connection.execute_pipeline(increments), ["OK"] * 4, f"the increments of {race}")
    _, events = connection.execute_command("FEED", race, "payer", "WAIT", 20_000)
    require_equal(len(events), 1, f"event count of {race}")
    return events[0][0]


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    wrong_count = sum(run_race(cluster, race).endswith(":bob") for race in RACE_NAMES)
    return Verdict(wrong_count == 0, f"bob wins {wrong_count} of {len(RACE_NAMES)} races, expected 0")


run_checks(check_race_order)

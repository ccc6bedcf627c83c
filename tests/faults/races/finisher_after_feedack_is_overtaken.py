"""The first key that a pipeline finishes wins a race, even if the pipeline has a `FEEDACK` of that key before.

Steps, without any fault: a tally has a trigger at 1 win, and a race with `first = 1` at 2 wins. `bob` has one win. One
pipeline has the first win of `ada`, its `FEEDACK`, the second win of `ada`, and then the second win of `bob`. That is
repeated for 6 races. CONTROL=1 sends the same commands one at a time.
Promises: Q21 (a pipeline acts as single commands in order), Q18.
Expected: `ada` wins every race.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
RACE_NAMES = [f"race{index}" for index in range(6)]
SCHEMA = "".join(
    f'[keyspaces.{name}]\ntype = "tally"\n'
    f'triggers.{name}_welcome = {{ at_least = 1, groups = ["mailer"] }}\n'
    f'triggers.{name} = {{ at_least = 2, first = 1, groups = ["payer"] }}\n'
    for name in RACE_NAMES
)


def run_race(cluster: Cluster, race: str) -> str:
    cluster.require_replies(["eu-1"], ("TALLY", f"{race}:bob", "match-1"), "OK")
    updates = [
        ("TALLY", f"{race}:ada", "match-2"),
        ("FEEDACK", f"{race}_welcome", "mailer", f"{race}:ada"),
        ("TALLY", f"{race}:ada", "match-3"),
        ("TALLY", f"{race}:bob", "match-4"),
    ]
    connection = cluster.open_session("eu-1")
    if IS_CONTROL:
        replies = [connection.execute_command(*update) for update in updates]
    else:
        replies = connection.execute_pipeline(updates)
    require_equal(replies, ["OK"] * len(updates), f"the updates of {race}")
    _, events = connection.execute_command("FEED", race, "payer", "WAIT", 20_000)
    require_equal(len(events), 1, f"event count of {race}")
    return events[0][0]


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    wrong_count = sum(run_race(cluster, race).endswith(":bob") for race in RACE_NAMES)
    return Verdict(wrong_count == 0, f"bob wins {wrong_count} of {len(RACE_NAMES)} races, expected 0")


run_checks(check_race_order)

"""A pipeline keeps the order of a race's finishers whose writers have one issuer and different owners.

Steps: each replica in turn issues a writer, is restarted, and issues another one. The old writer then belongs to the
stream that succeeded its own. One pipeline finishes `ada` with the old writer and then `bob` with the new one, in a
counter race with `first = 1`. A second pipeline, in another race, uses the writers in the opposite order.
With CONTROL=1, no replica is restarted.
Promises: Q21 (a pipeline acts as single commands in order), Q18.
Expected: `ada` wins every race.

Tags: wrong
"""

import os
import time

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
RACE_NAMES = [f"race{index}" for index in range(2 * len(EU_NAMES))]
SCHEMA = '[keyspaces.shots]\ntype = "counter"\n' + "".join(
    f'[keyspaces.{name}]\ntype = "counter"\ntriggers.{name} = {{ at_least = 1, first = 1, groups = ["payer"] }}\n'
    for name in RACE_NAMES
)


def issue_writer(cluster: Cluster, name: str) -> object:
    """Returns a writer of replica `name` that every replica knows, and that has used the sequence number 1."""
    writers = []

    def request_writer() -> bool:
        writers.append(cluster.execute_command(name, "WRITER"))
        return not isinstance(writers[-1], Error)

    require_equal(wait_until(request_writer, 20), True, f"WRITER at {name}")
    cluster.require_replies([name], ("INCRBY", f"shots:{writers[-1]}", 1, "DOT", writers[-1], 1), "OK")
    cluster.require_replies(EU_NAMES, ("ATLEAST", f"shots:{writers[-1]}", 1), 1)
    return writers[-1]


def run_race(cluster: Cluster, name: str, race: str, writers: list[object], sequence: int) -> str:
    connection = cluster.open_session(name)
    keys = (f"{race}:ada", f"{race}:bob")
    increments = [("INCRBY", key, 1, "DOT", writer, sequence) for key, writer in zip(keys, writers, strict=True)]
    require_equal(connection.execute_pipeline(increments), ["OK", "OK"], f"the increments of {race}")
    _, events = connection.execute_command("FEED", race, "payer", "WAIT", 20_000)
    require_equal(len(events), 1, f"event count of {race}")
    return events[0][0]


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    winners, races = [], iter(RACE_NAMES)
    for name in EU_NAMES:
        old_writer = issue_writer(cluster, name)
        if not IS_CONTROL:
            cluster.kill_replicas(name)
            time.sleep(3)
            cluster.start_replicas(name)
            cluster.require_readiness(*EU_NAMES)
        new_writer = issue_writer(cluster, name)
        cluster.require_replies([name], ("INCRBY", "shots:old", 1, "DOT", old_writer, 2), "OK")
        cluster.require_replies([name], ("INCRBY", "shots:new", 1, "DOT", new_writer, 2), "OK")
        time.sleep(1)
        winners.append(run_race(cluster, name, next(races), [old_writer, new_writer], 3))
        winners.append(run_race(cluster, name, next(races), [new_writer, old_writer], 4))
    summary = f"the winners are {winners}, expected ada in each race"
    return Verdict(all(key.endswith(":ada") for key in winners), summary)


run_checks(check_race_order)

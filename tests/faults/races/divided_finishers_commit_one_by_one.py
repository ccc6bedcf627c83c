"""A healthy cluster acknowledges a short pipeline of race finishers whose keys have increments of two writers.

Steps, without any fault: `kills` survives a region, the round trip between regions is 120 ms, and it has two races, at 1 and at 2.
One pipeline has 60 increments. Every second player gets 1 from each of two spanning members' writers, and the others get 2 at once.
With CONTROL=1, one member issues both writers.
Promises: docs/commands.md#pipelines (commands share commits), and the causes of `REFUSED` in docs/data-modelling.md#races.
Expected: every increment gets `OK`.

Tags: promise
"""

import itertools
import time
from collections import Counter

from fault_steps import IS_CONTROL, create_writer, retry_update
from harness import Cluster, Verdict, run_checks

PAIR_COUNT = 20
SCHEMA = """
[keyspaces.kills]
type = "counter"
survives = "region"
triggers.lap = { at_least = 1, first = 1000, groups = ["payer"] }
triggers.race = { at_least = 2, first = 1000, groups = ["payer"] }
"""


def check_replies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", "--spanning", "--round-trip-ms", 120, schema=SCHEMA)
    members = [name for name, replica in cluster.replicas.items() if replica["spanning"]]
    first_writer, second_writer = (create_writer(cluster, members[index]) for index in (0, 0 if IS_CONTROL else 1))
    for writer in (first_writer, second_writer):
        retry_update(cluster, "eu-1", "INCRBY", "kills:setup", 1, "DOT", writer, 1)
    sequences, commands = {writer: itertools.count(2) for writer in (first_writer, second_writer)}, []
    for index in range(PAIR_COUNT):
        for player, amount, writer in (("ada", 1, first_writer), ("ada", 1, second_writer), ("bob", 2, first_writer)):
            commands.append(("INCRBY", f"kills:{player}-{index}", amount, "DOT", writer, next(sequences[writer])))
    started_at = time.monotonic()
    counts = Counter(map(repr, cluster.open_session("eu-1").execute_pipeline(commands)))
    summary = f"the replies after {time.monotonic() - started_at:.1f} s are {dict(counts)}, expected only OK"
    return Verdict(set(counts) == {"'OK'"}, summary)


run_checks(check_replies)

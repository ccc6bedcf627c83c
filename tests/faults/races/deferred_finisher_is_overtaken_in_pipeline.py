"""In a sealable keyspace, a forwarded finisher of a race is overtaken by a later command of its pipeline.

Steps: no fault. One writer of eu-2 sends pipelines of 30 `INCRBY` to eu-1, 0.5 ms apart. Each finishes another key of a
race. All take one route, and no key is cold. With CONTROL=1, the keyspace is not sealable.
Promises: Q21 (a pipeline acts as single commands in order) and Q18.
Expected: the positions of each pipeline's keys ascend.

Tags: wrong
"""

import itertools
import os
import time

from harness import Cluster, Verdict, require_equal, run_checks

PIPELINE_COUNT, PIPELINE_LENGTH = 100, 30
SCHEMA = f"""
[keyspaces.shots]
type = "counter"
sealable = {"false" if os.environ.get("CONTROL") == "1" else "true"}
triggers.race = {{ at_least = 1, first = 4000, groups = ["payer"] }}
"""


def check_positions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    time.sleep(3)
    connection, writer_id = cluster.open_session("eu-1"), cluster.execute_command("eu-2", "WRITER")
    sequences, pipelines = itertools.count(1), []
    for pipeline_index in range(PIPELINE_COUNT):
        keys = [f"shots:{pipeline_index}-{index}" for index in range(PIPELINE_LENGTH)]
        for key in keys:
            connection.send_commands([("INCRBY", key, 1, "DOT", writer_id, next(sequences))])
            time.sleep(0.0005)
        if {connection.read_reply() for _ in keys} == {"OK"}:
            pipelines.append(keys)
    require_equal(len(pipelines) > PIPELINE_COUNT // 2, True, "most pipelines are acknowledged")
    positions, cursor = {}, "0"
    while not all(key in positions for keys in pipelines for key in keys):
        cursor, events = connection.execute_command("FEED", "race", "payer", "CURSOR", cursor, "WAIT", 9000)
        require_equal(bool(events), True, "FEED has events")
        positions |= {key: position for key, _, position in events}
    orders = [[positions[key] for key in keys] for keys in pipelines]
    unordered = [order for order in orders if order != sorted(order)]
    summary = f"{len(unordered)} of {len(orders)} pipelines have positions out of order, expected 0: {unordered[:1]}"
    return Verdict(not unordered, summary)


run_checks(check_positions)

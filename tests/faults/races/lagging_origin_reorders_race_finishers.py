"""The positions of a race follow the order of a pipeline whose replica lacks an earlier increment of a finisher.

Steps: `kills` is a counter race to 10. Block the link between eu-2 and eu-3, and add 5 to `second` at eu-3. One pipeline
of the same session at eu-2 then finishes `first` with two writers, and finishes `second`.
With CONTROL=1, the link stays open, and eu-2 has applied the earlier increment.
Promises: Q18, Q21. Expected: `first` has position 1.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = """
[keyspaces.kills]
type = "counter"
triggers.race = { at_least = 10, first = 2, groups = ["payer"] }
"""


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    writers = {name: cluster.execute_command(name, "WRITER") for name in EU_NAMES}
    earlier, later = cluster.open_session("eu-3"), cluster.open_session("eu-2")
    time.sleep(1)
    if not IS_CONTROL:
        cluster.run_action("partition", "eu-2", "eu-3")
    require_equal(earlier.execute_command("INCRBY", "kills:second", 5, "DOT", writers["eu-3"], 1), "OK", "INCRBY")
    cluster.require_replies(EU_NAMES if IS_CONTROL else ["eu-1"], ("ATLEAST", "kills:second", 5, "WAIT", 1000), 1)
    later.execute_command("SESSION", earlier.execute_command("SESSION"))
    updates = [
        ("INCRBY", "kills:first", 5, "DOT", writers["eu-1"], 1),
        ("INCRBY", "kills:first", 5, "DOT", writers["eu-2"], 1),
        ("INCRBY", "kills:second", 5, "DOT", writers["eu-1"], 2),
    ]
    require_equal(later.execute_pipeline(updates), ["OK"] * 3, "the replies to the pipeline")
    cluster.run_action("heal")
    wait_until(lambda: len(read_events(cluster, "eu-1", "race", "payer")) == 2, 20)
    winners = [event[0] for event in sorted(read_events(cluster, "eu-1", "race", "payer"), key=lambda event: event[2])]
    return Verdict(winners == ["kills:first", "kills:second"], f"the winners are {winners}, expected kills:first first")


run_checks(check_race_order)

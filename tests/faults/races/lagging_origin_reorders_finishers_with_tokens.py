"""A finisher ranks after the one whose token it has, even if its replica lacks that one, and an earlier increment of its own key.

Steps: `kills` is a counter race to 10. Block the link between eu-2 and eu-3, and add 5 to `second` at eu-3. The session
then finishes `first` there with two writers, and finishes `second` at eu-2.
With CONTROL=1, the link stays open, and eu-2 has applied the earlier increment.
Promises: Q18, Q34. Expected: `first` has position 1.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, run_checks
from race_order import check_order, send_after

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
    token = send_after(earlier, "new", ("INCRBY", "kills:second", 5, "DOT", writers["eu-3"], 1))
    increments = [("INCRBY", "kills:first", 5, "DOT", writers[name], 2) for name in ("eu-1", "eu-3")]
    token = send_after(earlier, token, *increments)
    send_after(later, token, ("INCRBY", "kills:second", 5, "DOT", writers["eu-2"], 1))
    cluster.run_action("heal")
    return check_order(cluster, {"race": ["kills:first", "kills:second"]})


run_checks(check_race_order)

"""K49: after a region is lost, a ruling that got `SEALED` does not win.

Steps: two referees rule on one round within a one-way delay, first in us and then in eu. The second gets `SEALED`.
Destroy us, kill and start region eu, and declare us destroyed.
Control: region eu is not restarted.
Promise: Q16, G1.
Expected: `OUTCOME` is never the refused ruling.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, list_alarms, restart_after_kill
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks
from resp import Error

SCHEMA = """
[keyspaces]
rounds = { type = "slots(1)", requires_seal = true }
"""


def destroy_region(cluster: Cluster) -> None:
    cluster.run_action("partition", "eu", "us")
    cluster.kill_replicas(*US_NAMES)
    cluster.delete_data(*US_NAMES)
    if not IS_CONTROL:
        restart_after_kill(cluster, *EU_NAMES)
    time.sleep(3)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    cluster.accept_loss("eu-1")


def check_ruling(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 300, schema=SCHEMA)
    time.sleep(3)
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"), ("FILL", "rounds:1", 0, "bob"), ("SEAL", "rounds:1"))
    cluster.require_replies([*EU_NAMES, *US_NAMES], ("FINAL", "rounds:1"), Error("CONFLICT"))
    first, second = cluster.open_session("us-1"), cluster.open_session("eu-1")
    first.send_commands([("RULE", "rounds:1", 0, "ada")])
    time.sleep(0.07)
    second.send_commands([("RULE", "rounds:1", 0, "bob")])
    require_equal([first.read_reply(), second.read_reply()], ["OK", Error("SEALED")], "replies to the rulings")
    cluster.require_replies(EU_NAMES, ("OUTCOME", "rounds:1"), ["ada"])
    destroy_region(cluster)
    outcome = cluster.execute_command("eu-1", "OUTCOME", "rounds:1", "WAIT", 15_000)
    summary = (
        f"OUTCOME was ada, and RULE bob got SEALED; OUTCOME is now {outcome!r}; alarms {list_alarms(cluster, EU_NAMES)}"
    )
    return Verdict(outcome != ["bob"], summary)


run_checks(check_ruling)

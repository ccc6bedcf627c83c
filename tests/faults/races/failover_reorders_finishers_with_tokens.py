"""The positions of a race follow the tokens of its finishers, even if the member to which they are forwarded pauses.

Steps: `wins` has a race and the home region us. For each member of us, pause it for 3.5 s, and meanwhile finish ten
keys at the replicas of eu in turn, each with the token of the last acknowledged one.
With CONTROL=1, no member is paused.
Promises: Q18, Q34. Expected: the positions of the acknowledged updates follow the order of their commands.

Tags: wrong
"""

import signal
import threading
import time
from typing import Any

from fault_steps import IS_CONTROL, restart_after_kill
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks
from race_order import check_order
from resp import Error

UPDATE_COUNT = 10
SCHEMA = """
[keyspaces.wins]
type = "tally"
home_region = "us"
triggers.race = { at_least = 1, first = 100, groups = ["payer"] }
"""


def finish_during_pause(cluster: Cluster, name: str, keys: list[str], token: str) -> str:
    """Appends the keys whose updates were acknowledged to `keys`, and returns the token of the last."""
    if not IS_CONTROL:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    timer = threading.Timer(3.5, cluster.processes[name].send_signal, [signal.SIGCONT])
    timer.start()
    for index in range(UPDATE_COUNT):
        key = f"wins:{name}-{index}"
        reply: Any = cluster.execute_command(EU_NAMES[index % len(EU_NAMES)], "TALLY", key, "match", "AFTER", token)
        if not isinstance(reply, Error):
            keys.append(key)
            token = reply[1]
        time.sleep(0.7 * (index % 2))
    timer.join()
    return token


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--no-proxy", schema=SCHEMA)
    restart_after_kill(cluster, *US_NAMES)
    keys: list[str] = []
    token = "new"
    for name in US_NAMES:
        cluster.require_readiness(*cluster.replicas)
        time.sleep(2)
        token = finish_during_pause(cluster, name, keys, token)
    require_equal(len(keys) > 1, True, "two acknowledged updates")
    return check_order(cluster, {"race": keys})


run_checks(check_race_order)

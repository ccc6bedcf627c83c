"""K5: survivors that lose power right after they have installed a state delta of a lost region keep its answers.

Steps: cut eu off. ada gets a win in us, after so many updates that eu needs a state delta. Heal the cut. As soon as eu-1
answers yes, cut the power of eu, and destroy us. Start eu, and declare us destroyed.
Control: the cut of the power follows a second partition of 5 s, in which eu writes checkpoints.
Promise: G3, B12.
Expected: the survivors answer yes.

Tags: double
"""

import time

from convergence import build_options, fill_rounds
from fault_steps import IS_CONTROL, declare_destroyed, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from known_core_support import STATE_DELTA_SETTINGS
from region_power import RegionPower

QUERY = ("ATLEAST", "wins:ada", 1)


def check_answer(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 100, *build_options(STATE_DELTA_SETTINGS))
    power = RegionPower(cluster)
    cluster.run_action("partition", "eu", "us")
    fill_rounds(cluster, "us-1", 20 << 20, 20_000)
    retry_update(cluster, "us-1", "TALLY", "wins:ada", 1)
    cluster.run_action("heal")
    has_answered = wait_until(lambda: cluster.execute_command("eu-1", *QUERY, "WAIT", 1000) == 1, 30)
    require_equal(has_answered, True, "a yes of eu-1 within 30 s of the heal")
    if IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
        time.sleep(5)
    power.cut_power()
    cluster.kill_replicas(*US_NAMES)
    cluster.delete_data(*US_NAMES)
    cluster.start_replicas(*EU_NAMES)
    time.sleep(3)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    return cluster.check_replies(EU_NAMES, QUERY, 1)


run_checks(check_answer)

"""The survivors of a frozen region converge, although each has received another part of its updates.

Steps: split ap into two pairs, of which one reaches only eu, and the other only us. Write six times
`cache_bytes_per_region` at each pair. Freeze ap, and heal the partition. With CONTROL=1, only one pair writes.
Promises: G2, G13. Expected: within 10 s, eu and us have equal digests, and us serves a session from eu.

Tags: promise
"""

import time

from convergence import IS_CONTROL, TIME_LIMIT_SECONDS, build_options, fill_rounds, measure_convergence
from fault_steps import heal_without_bytes_in_flight, partition_network
from harness import Cluster, Verdict, run_checks, wait_until
from region_outages import list_names, list_survivors

CACHE_BYTES = 1 << 20
SETTINGS = {"replication.cache_bytes_per_region": CACHE_BYTES, "replication.state_delta_threshold_bytes": CACHE_BYTES}


def check_survivors(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", *build_options(SETTINGS), replica_count=4)
    sides = [*list_names(cluster, "eu"), "ap-1", "ap-2"], [*list_names(cluster, "us"), "ap-3", "ap-4"]
    partition_network(cluster, *sides)
    time.sleep(4)
    for name in ["ap-1"] if IS_CONTROL else ["ap-1", "ap-3"]:
        fill_rounds(cluster, name, 6 * CACHE_BYTES, 3000, prefix=name)
    time.sleep(2)
    _, token = cluster.execute_command("eu-1", "TALLY", "wins:ada", "match", "AFTER", "new")
    cluster.run_action("pause", *list_names(cluster, "ap"))
    heal_without_bytes_in_flight(cluster)
    healed_at, query = time.monotonic(), ("ATLEAST", "wins:ada", 1, "AFTER", token)
    is_served = wait_until(lambda: isinstance(cluster.execute_command("us-1", *query), list), TIME_LIMIT_SECONDS)
    seconds = measure_convergence(cluster, list_survivors(cluster, "ap"), healed_at, TIME_LIMIT_SECONDS + 5)
    cluster.kill_replicas(*cluster.replicas)
    return Verdict(
        seconds <= TIME_LIMIT_SECONDS and is_served,
        f"the survivors converge after {seconds} s; us-1 serves a session from eu: {is_served}",
    )


run_checks(check_survivors)

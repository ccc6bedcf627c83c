"""The survivors of a frozen region converge, although each lacks over a cache of a different stream, and no minority wrote.

Steps: cut us off, and write at ap-1. Cut eu off instead, and write at ap-2. Freeze ap as soon as us has those updates,
before it has repaired the earlier ones with a round trip of 600 ms. Heal the partition. With CONTROL=1, ap-2 writes nothing.
Promises: G2, G13. Expected: within 10 s, eu and us have equal digests.
Cause: journal/bugs/survivors_lack_different_streams_of_dark_region.md.

Tags: promise
"""

import time

from convergence import IS_CONTROL, TIME_LIMIT_SECONDS, build_options, fill_rounds, measure_convergence
from fault_steps import heal_without_bytes_in_flight, partition_network
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import list_names, list_survivors

CACHE_BYTES = 1 << 18
SETTINGS = {"replication.cache_bytes_per_region": CACHE_BYTES, "replication.minority_backlog_bytes": CACHE_BYTES}


def check_survivors(cluster: Cluster) -> Verdict:
    def write_updates(name: str, byte_count: int) -> None:
        fill_rounds(cluster, name, byte_count, 3000, prefix=name)
        cluster.write_updates(name, ("MAX", f"best:{name}", 1))

    def has_updates(name: str, origin_name: str) -> bool:
        return cluster.execute_command(name, "ATLEAST", f"best:{origin_name}", 1) == 1

    cluster.start_regions("eu,us,ap", *build_options(SETTINGS))
    eu_names, us_names, ap_names = (list_names(cluster, region) for region in ("eu", "us", "ap"))
    cluster.run_action("network", "--link", "ap:us=600")
    time.sleep(3)
    partition_network(cluster, [*ap_names, *eu_names], us_names)
    write_updates("ap-1", 200 * CACHE_BYTES)
    require_equal(wait_until(lambda: has_updates("eu-1", "ap-1"), 10), True, "eu has the updates of ap-1")
    partition_network(cluster, eu_names, us_names, ap_names)
    heal_without_bytes_in_flight(cluster, [*ap_names, *us_names], eu_names)
    if not IS_CONTROL:
        write_updates("ap-2", 4 * CACHE_BYTES)
        require_equal(wait_until(lambda: has_updates("us-1", "ap-2"), 20), True, "us has the updates of ap-2")
    cluster.run_action("pause", *ap_names)
    was_repaired = has_updates("us-1", "ap-1")
    heal_without_bytes_in_flight(cluster)
    seconds = measure_convergence(cluster, list_survivors(cluster, "ap"), time.monotonic(), TIME_LIMIT_SECONDS + 5)
    cluster.kill_replicas(*cluster.replicas)
    return Verdict(
        seconds <= TIME_LIMIT_SECONDS,
        f"the survivors converge after {seconds} s; us had the updates of ap-1 before the freeze: {was_repaired}",
    )


run_checks(check_survivors)

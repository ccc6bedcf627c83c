"""After a disk was replaced during a cut, the heal ships only the changed keys to the other region.

Steps: with default settings, write 200 MiB, which every replica gets. Cut ap off. In eu, log 110 MiB of updates that
change only 200 KB of state. Restart eu-2 with an empty disk, and wait until it is ready. Heal. With CONTROL=1, eu-2
is left alone.
Promises: B6, and G2 for a store that takes over 10 s to copy.
Expected: ap downloads less than a quarter of the store, which it already has. Five other replicas can send the 200 KB.

Tags: promise
"""

import time

from convergence import IS_CONTROL, fill_rounds, measure_convergence, overwrite_scores, pass_time_with_updates
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

STORE_MIB = 200


def check_transfer_size(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us,ap", "--round-trip-ms", 100)
    names = list(cluster.replicas)
    fill_rounds(cluster, "eu-1", STORE_MIB << 20, 60_000)
    require_equal(measure_convergence(cluster, names, time.monotonic(), 30) < 30, True, "convergence before the cut")
    pass_time_with_updates(cluster, "eu-1", 5)
    cluster.run_action("partition", "eu,us", "ap")
    overwrite_scores(cluster, "eu-1", 110 << 20)
    if not IS_CONTROL:
        cluster.kill_replicas("eu-2")
        cluster.delete_data("eu-2")
        cluster.start_replicas("eu-2")
        require_equal(wait_until(lambda: cluster.get_status("eu-2").get("is_routable"), 60), True, "repair of eu-2")
    time.sleep(5)
    initial_bytes = cluster.get_counter("ap-1", "state_delta_bytes")
    cluster.run_action("heal")
    seconds = measure_convergence(cluster, names, time.monotonic(), 60)
    time.sleep(3)
    downloaded_mib = (cluster.get_counter("ap-1", "state_delta_bytes") - initial_bytes) / (1 << 20)
    summary = (
        f"ap-1 downloaded {downloaded_mib:.1f} MiB in {seconds} s for 0.2 MiB of changed state, "
        f"expected less than {STORE_MIB // 4} MiB of the store's {STORE_MIB}"
    )
    return Verdict(downloaded_mib < STORE_MIB / 4, summary)


run_checks(check_transfer_size)

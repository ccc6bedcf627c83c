"""After two lost disks, a closed key accepts its replay before `accept-loss`, also while an unrelated replica is down.

Steps: in a region of six, kill eu-6. eu-1 and eu-2 acknowledge `MAX best:ada 100` behind a partition, and lose their disks. eu-4
seals the key at 10. Follow the runbook: start both empty, wait until they are ready, replay for 6 s, run `accept-loss`, and start
eu-6 while that waits for it. If the two do not become ready, start eu-6 before the replay. CONTROL=1 keeps eu-6 running.
Promise: G28; docs/runbook.md#two-lost-disks.
Expected: the replay is acknowledged, so the final value is 100.

Tags: double
"""

import threading
import time

from fault_steps import IS_CONTROL, heal_without_bytes_in_flight, partition_network, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from members_support import SCHEMA, wait_for_loss_alarms
from region_outages import repeat_update

LOST_NAMES = ("eu-1", "eu-2")


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA, replica_count=6)
    down_names = [] if IS_CONTROL else ["eu-6"]
    cluster.kill_replicas(*down_names)
    time.sleep(3)
    partition_network(cluster, LOST_NAMES, [name for name in cluster.replicas if name not in LOST_NAMES])
    retry_update(cluster, "eu-1", "MAX", "best:ada", 100)
    cluster.kill_replicas(*LOST_NAMES)
    cluster.delete_data(*LOST_NAMES)
    heal_without_bytes_in_flight(cluster)
    retry_update(cluster, "eu-4", "MAX", "best:ada", 10)
    retry_update(cluster, "eu-4", "SEAL", "best:ada")

    cluster.start_replicas(*LOST_NAMES)
    if not wait_until(lambda: cluster.are_ready(*LOST_NAMES), 15):
        cluster.start_replicas(*down_names)
        down_names = []
        cluster.require_readiness(*LOST_NAMES)
    require_equal(wait_for_loss_alarms(cluster, ["eu-4"]), True, "logs_lost at eu-4")
    replay_reply = repeat_update(cluster, "eu-4", ("MAX", "best:ada", 100), 6)
    timer = threading.Timer(3, cluster.start_replicas, down_names)
    timer.start()
    cluster.run_latchdb("replica", "accept-loss", "--yes", "--timeout-seconds", 60, at="eu-4")
    timer.join()
    final_reply = cluster.execute_command("eu-4", "FINAL", "best:ada", "WAIT", 10000)
    return Verdict(
        (replay_reply, final_reply) == ("OK", 100),
        f"the replay of 100 replies {replay_reply}; after accept-loss, FINAL replies {final_reply!r}, expected 100",
    )


run_checks(check_replay)

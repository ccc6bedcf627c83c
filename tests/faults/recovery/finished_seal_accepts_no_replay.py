"""After two lost disks, a keyspace whose seal has just ended has every acknowledged update, or accepts its replay.

Steps: cut eu-3 off, write 60 MB and then `MAX 99`, and start `schema seal`, which waits for eu-3. Throttle eu-3, and heal. Once the seal
has ended, eu-1 and eu-2 lose their disks. Follow docs/runbook.md: start them empty, replay the update, and accept the loss.
CONTROL=1 lets eu-3 catch up before the disks are lost.
Promises: G28, and docs/runbook.md#replay-and-accept-a-loss.
Expected: the final value is 99.

Tags: double
"""

import os
import threading
import time

from fault_steps import IS_CONTROL, heal_without_bytes_in_flight, partition_network, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from members_support import wait_for_loss_alarms
from resp import Error
from slow_replica import throttle_process

SCHEMA = """
[keyspaces]
best = { type = "max" }
rounds = { type = "slots(1)" }
"""
LOST_NAMES = ["eu-1", "eu-2"]


def try_seal(cluster: Cluster) -> bool:
    cluster.try_latchdb("schema", "seal", "best", "--yes", "--timeout-seconds", 1, at="eu-1")
    return isinstance(cluster.execute_command("eu-1", "MAX", "best:probe", time.monotonic_ns()), Error)


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    retry_update(cluster, "eu-3", "MAX", "best:ada", 10)
    partition_network(cluster, LOST_NAMES, ["eu-3"])
    retry_update(cluster, "eu-1", "MAX", "best:ada", 10)
    for batch in range(60):
        fills = [("FILL", f"rounds:{batch}-{index}", 0, os.urandom(500).hex()) for index in range(1000)]
        cluster.open_session("eu-1").execute_pipeline(fills)
    retry_update(cluster, "eu-1", "MAX", "best:ada", 99)
    has_begun = wait_until(lambda: try_seal(cluster), 60)
    require_equal(has_begun, True, "a refusal of updates to the keyspace")
    stop_event = threading.Event()
    throttle = threading.Thread(target=throttle_process, args=(cluster.replicas["eu-3"]["pid"], stop_event))
    throttle.start()
    try:
        cluster.run_action("heal")
        value = cluster.execute_command("eu-1", "FINAL", "best:ada", "WAIT", 25_000)
        version = cluster.get_status("eu-1")["catalog_version"]
        wait_until(lambda: cluster.get_status("eu-3")["catalog_version"] == version, 10)
        if IS_CONTROL:
            cluster.require_replies(["eu-3"], ("FINAL", "best:ada"), 99)
        cluster.kill_replicas(*LOST_NAMES)
    finally:
        stop_event.set()
        throttle.join()
    require_equal(value, 99, "the final value at eu-1")
    cluster.delete_data(*LOST_NAMES)
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas(*LOST_NAMES)
    cluster.require_readiness(*EU_NAMES)
    require_equal(wait_for_loss_alarms(cluster, EU_NAMES, 40), True, "the alarm logs_lost")
    wait_until(lambda: not isinstance(cluster.execute_command("eu-3", "MAX", "best:ada", 99), Error), 5)
    reply = cluster.execute_command("eu-3", "MAX", "best:ada", 99)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-3")
    value = cluster.execute_command("eu-3", "FINAL", "best:ada", "WAIT", 20_000)
    return Verdict(value == 99, f"the replay gets {reply!r}, and FINAL is {value!r}, expected 99")


run_checks(check_replay)

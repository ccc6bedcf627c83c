"""After two disks are destroyed, all replicas give each race position to the same key.

Steps, in a region of six:
1. Pause eu-6 until its stream is closed. Resume it so that it reaches only eu-1, which admits its next stream.
2. With syncs of 100 ms at eu-1, let ada finish at eu-6. Kill eu-1, its mirror, and eu-6, whose last batch is ada's
   claim. That mirror is eu-2 or eu-5. The following steps assume eu-2.
3. Let bob finish at eu-4. Kill and start the survivors, with eu-6 cut off from eu-4 and eu-5.
4. Declare eu-1 and eu-2 destroyed, and accept the loss. Heal. Restart eu-5 twice, so that it loads a new checkpoint.
Control: eu-3, eu-4 and eu-5 keep running in step 3, so the admission survives.
Promise: Q18, G5, B11, M7.
Expected: all replicas give the same positions, and those of step 4 do not change at the heal.

Tags: double, slow
"""

import json
import os
import signal
import time

from fault_steps import (
    IS_CONTROL,
    declare_destroyed,
    list_alarms,
    list_disk_holders,
    partition_network,
    read_events,
    restart_after_kill,
    retry_update,
)
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = '[keyspaces]\nwins = { type = "max", triggers.race = { at_least = 1, first = 10, groups = ["payer"] } }\n'


def read_winners(cluster: Cluster, name: str) -> dict[int, str]:
    events = read_events(cluster, name, "race", "payer")
    return dict(sorted((event[2], event[0]) for event in events)) if isinstance(events, list) else {}


def check_positions(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", schema=SCHEMA, replica_count=6)
    time.sleep(4)  # Every replica writes its first checkpoint.
    cluster.run_action("pause", "eu-6")
    partition_network(cluster, ["eu-6"], ["eu-2", "eu-3", "eu-4", "eu-5"])
    time.sleep(4)
    retry_update(cluster, "eu-1", "MAX", "wins:needle", 0)
    mirror_name, other_name = ("eu-2", "eu-5") if list_disk_holders(cluster, ["eu-2"], b"needle") else ("eu-5", "eu-2")
    lost_names, survivors = ["eu-1", mirror_name], ["eu-3", "eu-4", other_name, "eu-6"]
    cluster.run_action("resume", "eu-6")
    time.sleep(8)

    cluster.set_sync_faults("eu-1", delay_ms=100)
    cluster.write_updates("eu-6", ("MAX", "wins:ada", 1))
    time.sleep(0.03)
    for name in [*lost_names, "eu-6"]:
        os.kill(cluster.replicas[name]["pid"], signal.SIGKILL)
    cluster.kill_replicas(*lost_names, "eu-6")
    retry_update(cluster, "eu-4", "MAX", "wins:bob", 1)
    time.sleep(0.5)
    if not IS_CONTROL:
        cluster.kill_replicas("eu-3", "eu-4", other_name)
    partition_network(cluster, ["eu-6"], ["eu-4", other_name])
    cluster.start_replicas(*(["eu-6"] if IS_CONTROL else survivors))
    time.sleep(4)
    cluster.try_latchdb("replica", "declare-destroyed", *lost_names, "--yes", "--timeout-seconds", 10, at="eu-3")
    cluster.try_latchdb("replica", "accept-loss", "--yes", "--timeout-seconds", 5, at="eu-3")
    wait_until(lambda: len(read_winners(cluster, "eu-4")) == 2, 15)
    early_winners = read_winners(cluster, "eu-4")

    cluster.run_action("heal")
    declare_destroyed(cluster, lost_names, at="eu-3")
    cluster.accept_loss("eu-3")
    for _ in range(2):
        time.sleep(6)
        restart_after_kill(cluster, other_name)
        cluster.require_readiness(other_name)
    time.sleep(10)
    winners = {name: read_winners(cluster, name) for name in survivors}
    require_equal(all(winners.values()), True, f"an event at each replica: {winners}")
    digests = {json.loads(cluster.run_latchdb("status", "--json", at=name))["digest"] for name in survivors}
    return Verdict(
        all(keys == winners["eu-3"] and early_winners.items() <= keys.items() for keys in winners.values()),
        f"the positions were {early_winners}, and are now {winners}, expected the same everywhere; "
        f"{len(digests)} distinct digests; alarms {list_alarms(cluster, survivors)}",
    )


# The choice of mirrors is random, and about one cluster in six misses the fault.
run_checks(check_positions, check_positions)

"""A rollback of two disks to snapshots of their last processes is reported if a reachable member has a later batch.

Steps: pause eu-1 and eu-2, copy their data directories, and resume them. Fill a round with a and b, and read it as final at
the witness: region us, or eu-3. Then make the witness unreachable, and do the same with a round whose home is eu. Kill both
replicas, put the copies back, make the witness reachable, and start them.
The checks differ in the witness, and in whether the two replicas restart once more before eu-3 returns.
Control: the copies are not put back.
Promise: G5, B12, G17.
Expected: every replica raises `logs_lost`, and the second round gets no final value meanwhile. After a replay and
`accept-loss`, both rounds are final as a, b everywhere. A witness that returns too late raises `disks_rolled_back`.

Tags: double
"""

import time
from collections.abc import Sequence

from fault_steps import (
    IS_CONTROL,
    heal_without_bytes_in_flight,
    list_alarms,
    query_replicas,
    restart_after_kill,
    retry_update,
    roll_back_data,
    save_data,
    wait_until_serving,
)
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks, wait_until

SCHEMA = '[keyspaces]\nrounds = { type = "slots(2)" }\nhome = { type = "slots(2)", home_region = "eu" }\n'
OLD_NAMES = ("eu-1", "eu-2")
WITNESSED_KEY, LOST_KEY = KEYS = ("rounds:1", "home:1")


def take_snapshots(cluster: Cluster) -> None:
    cluster.run_action("pause", *OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.run_action("resume", *OLD_NAMES)


def seal_round(cluster: Cluster, key: str, reader_names: Sequence[str]) -> None:
    for index, value in enumerate("ab"):
        retry_update(cluster, "eu-1", "FILL", key, index, value)
    cluster.require_replies(reader_names, ("FINAL", key), ["a", "b"])


def roll_back_pair(cluster: Cluster) -> None:
    cluster.kill_replicas(*OLD_NAMES)
    if not IS_CONTROL:
        roll_back_data(cluster, *OLD_NAMES)


def check_rounds(cluster: Cluster) -> Verdict:
    names = list(cluster.replicas)
    wait_until_serving(cluster, names)
    wait_until(lambda: cluster.are_ready(*names), 15)
    alarmed_names = [name for name in names if any("accept-loss" in alarm for alarm in list_alarms(cluster, [name]))]
    if alarmed_names != ([] if IS_CONTROL else names):
        for index, value in enumerate("xy"):
            cluster.execute_command("eu-1", "FILL", LOST_KEY, index, value)
        values = query_replicas(cluster, names, "FINAL", LOST_KEY, "WAIT", 1000)
        return Verdict(False, f"logs_lost is up at {alarmed_names}; FINAL {LOST_KEY} was a, b and is {values}")
    if not IS_CONTROL:
        for key in KEYS:
            seal_round(cluster, key, [])
        values = query_replicas(cluster, names, "FINAL", LOST_KEY, "WAIT", 500)
        if any(values.values()):
            return Verdict(False, f"before accept-loss, FINAL {LOST_KEY} is {values}, expected nil")
        cluster.accept_loss("eu-1")
    verdicts = [cluster.check_replies(names, ("FINAL", key), ["a", "b"]) for key in KEYS]
    return min(verdicts)


def lose_updates_beside_other_region(cluster: Cluster) -> None:
    cluster.start_regions("eu,us", schema=SCHEMA)
    time.sleep(4)  # Every replica writes its first checkpoint.
    cluster.run_action("stop", "eu-3")
    take_snapshots(cluster)
    seal_round(cluster, WITNESSED_KEY, [*OLD_NAMES, *US_NAMES])
    cluster.run_action("partition", "eu", "us")
    seal_round(cluster, LOST_KEY, OLD_NAMES)
    roll_back_pair(cluster)
    heal_without_bytes_in_flight(cluster)


def check_other_region(cluster: Cluster) -> Verdict:
    lose_updates_beside_other_region(cluster)
    cluster.start_replicas(*EU_NAMES)
    return check_rounds(cluster)


def check_restart_after_catch_up(cluster: Cluster) -> Verdict:
    lose_updates_beside_other_region(cluster)
    cluster.start_replicas(*OLD_NAMES)
    time.sleep(8)  # Both checkpoint what they have fetched from the witness.
    restart_after_kill(cluster, *OLD_NAMES)
    cluster.start_replicas("eu-3")
    return check_rounds(cluster)


def check_third_holder(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    time.sleep(4)
    take_snapshots(cluster)
    seal_round(cluster, WITNESSED_KEY, EU_NAMES)
    cluster.run_action("stop", "eu-3")
    seal_round(cluster, LOST_KEY, OLD_NAMES)
    roll_back_pair(cluster)
    cluster.start_replicas(*EU_NAMES)
    return check_rounds(cluster)


def check_returning_witness(cluster: Cluster) -> Verdict:
    """The witness is cut off until the streams are closed again. It has retired them, so its gossip omits them."""
    cluster.start_regions("eu,us", schema=SCHEMA)
    time.sleep(4)
    take_snapshots(cluster)
    cluster.run_action("partition", "eu-3", ",".join([*OLD_NAMES, *US_NAMES]))
    seal_round(cluster, WITNESSED_KEY, US_NAMES)
    cluster.kill_replicas("eu-3")
    cluster.run_action("stop", *OLD_NAMES[:1])
    cluster.start_replicas(*OLD_NAMES[:1])
    time.sleep(6)
    roll_back_pair(cluster)
    heal_without_bytes_in_flight(cluster)
    cluster.run_action("partition", "eu", "us")
    cluster.start_replicas(*EU_NAMES)
    time.sleep(5)
    cluster.run_action("heal")
    has_alarm = wait_until(lambda: any("rolled back" in alarm for alarm in list_alarms(cluster, EU_NAMES)), 10)
    return Verdict(has_alarm != IS_CONTROL, f"after the heal, the alarms are {list_alarms(cluster, EU_NAMES)}")


run_checks(check_other_region, check_restart_after_catch_up, check_third_holder, check_returning_witness)

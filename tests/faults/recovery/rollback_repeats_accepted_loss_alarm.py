"""A loss that was accepted raises no second alarm when one survivor's disk is rolled back.

Steps: in a region of nine, kill two learners of different failure groups, and copy the disk of eu-3. Destroy those two
failure groups, declare that, and accept the loss. Roll eu-3 back to the copy. Control: eu-3 restarts with its current disk.
The second check wipes two origins and the two learners instead, which stay members.
Promise: G17.
Expected: no survivor raises `logs_lost` again.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, list_alarms, roll_back_data, save_data
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import add_replicas

LEARNER_NAMES = ("eu-7", "eu-8")
ORIGIN_NAMES = ("eu-1", "eu-2", "eu-4", "eu-5")
SURVIVOR_NAMES = ("eu-3", "eu-6", "eu-9")
REPLACEMENTS = {"eu-10": "eu-a", "eu-11": "eu-b"}


def list_loss_alarms(cluster: Cluster) -> list[str]:
    return [alarm for alarm in list_alarms(cluster, SURVIVOR_NAMES) if "accept-loss" in alarm]


def save_disk_with_pair(cluster: Cluster) -> None:
    cluster.start_regions("eu", replica_count=9)
    time.sleep(2)
    cluster.kill_replicas(*LEARNER_NAMES)
    time.sleep(4)
    cluster.kill_replicas("eu-3")
    save_data(cluster, "eu-3")
    cluster.start_replicas("eu-3")
    cluster.require_readiness("eu-3")
    time.sleep(2)


def accept_first_loss(cluster: Cluster) -> None:
    require_equal(wait_until(lambda: list_loss_alarms(cluster), 20), True, "the first alarm")

    def accept_loss() -> bool:
        cluster.accept_loss("eu-6")
        return not list_loss_alarms(cluster)

    require_equal(wait_until(accept_loss, 30), True, "the end of the first alarm")


def check_rolled_back_witness(cluster: Cluster) -> Verdict:
    cluster.kill_replicas("eu-3")
    if not IS_CONTROL:
        roll_back_data(cluster, "eu-3")
    cluster.start_replicas("eu-3")
    cluster.require_readiness("eu-3")
    time.sleep(8)
    alarms = list_loss_alarms(cluster)
    return Verdict(not alarms, f"expected no loss alarm, got {alarms}")


def check_destroyed_groups(cluster: Cluster) -> Verdict:
    save_disk_with_pair(cluster)
    cluster.kill_replicas(*ORIGIN_NAMES)
    declare_destroyed(cluster, [*ORIGIN_NAMES, *LEARNER_NAMES], at="eu-6")
    accept_first_loss(cluster)
    add_replicas(cluster, "eu-6", "eu", REPLACEMENTS)
    cluster.start_replicas(*REPLACEMENTS)
    cluster.require_readiness(*REPLACEMENTS)
    return check_rolled_back_witness(cluster)


def check_wiped_members(cluster: Cluster) -> Verdict:
    save_disk_with_pair(cluster)
    # The loss of two origins raises the alarm first, so no stream is closed for the learners.
    cluster.kill_replicas(*ORIGIN_NAMES[:2])
    for names in (ORIGIN_NAMES[:2], LEARNER_NAMES):
        cluster.delete_data(*names)
        cluster.start_replicas(*names)
        time.sleep(4)
    accept_first_loss(cluster)
    return check_rolled_back_witness(cluster)


run_checks(check_destroyed_groups, check_wiped_members)

"""An `accept-loss` from before a restore does not cover the late updates of a region that the restored cluster declares destroyed.

Steps: cut us off, declare it destroyed, and accept the loss. us still acknowledges 100 wins. Switch us-2 and us-3 off, and heal,
which raises `logs_lost`. Accept that too, take a backup, and restore it to the same topology. Repeat the steps up to the heal.
CONTROL=1 takes the backup at the start.
Promises: G33; docs/backup.md#restore ("A restore creates a new cluster").
Expected: the restored cluster raises `logs_lost` too.

Tags: double
"""

from fault_steps import IS_CONTROL, partition_network, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster
from members_support import SCHEMA, list_loss_alarms, wait_for_loss_alarms


def accept_loss(cluster: Cluster) -> None:
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_equal(wait_until(lambda: not list_loss_alarms(cluster, EU_NAMES), 10), True, "end of logs_lost")


def lose_late_wins(cluster: Cluster, key: str) -> bool:
    """Returns whether eu raises `logs_lost` for the wins that us acknowledges after its loss was accepted."""
    partition_network(cluster, EU_NAMES, US_NAMES)
    require_equal(wait_until(lambda: cluster.get_status("eu-1")["unreachable_regions"], 20), True, "outage of us")
    cluster.run_latchdb("replica", "declare-destroyed", *US_NAMES, "--yes", "--timeout-seconds", 60, at="eu-1")
    require_equal(wait_for_loss_alarms(cluster, EU_NAMES), True, "logs_lost for the declaration")
    accept_loss(cluster)
    retry_update(cluster, "us-1", "TALLY", key, 0)
    cluster.write_updates("us-1", *build_tallies(key, 100))
    cluster.kill_replicas("us-2", "us-3")
    cluster.run_action("heal")
    require_equal(wait_until(lambda: not cluster.get_status("us-1"), 40), True, "exit of us-1")
    return wait_for_loss_alarms(cluster, EU_NAMES, 8)


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    if not IS_CONTROL:
        require_equal(lose_late_wins(cluster, "wins:bob"), True, "logs_lost in the first cluster")
        accept_loss(cluster)
    cluster.run_latchdb("backup", "first.backup", at="eu-1")
    start_restored_cluster(cluster, "first.backup", "--regions", "eu,us")
    accept_loss(cluster)
    has_alarm = lose_late_wins(cluster, "wins:ada")
    reply = cluster.execute_command("eu-1", "ATLEAST", "wins:ada", 1)
    return Verdict(
        has_alarm, f"us-1 has exited with 100 wins; ATLEAST 1 replies {reply}, and logs_lost is up: {has_alarm}"
    )


run_checks(check_alarm)

"""Once the late updates of a destroyed region are accepted as lost, the start of another of its replicas raises no alarm.

Steps: cut us off, declare it destroyed, and accept the loss. us still acknowledges 100 wins, and is stopped. Heal, and start us-1,
which exits and raises `logs_lost`. Accept that loss. Start us-2, whose disk has only the same wins.
CONTROL=1 starts us-2 before the second `accept-loss`.
Promises: G17 (restarts never cause `logs_lost`), G33; docs/runbook.md#replay-and-accept-a-loss.
Expected: no further alarm.

Tags: promise
"""

from fault_steps import IS_CONTROL, partition_network, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from members_support import SCHEMA, list_loss_alarms, require_member_change, wait_for_loss_alarms


def accept_loss(cluster: Cluster) -> None:
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_equal(wait_until(lambda: not list_loss_alarms(cluster, EU_NAMES), 10), True, "end of logs_lost")


def lose_wins_after_acceptance(cluster: Cluster) -> None:
    """Ends with the replicas of us stopped, and the partition healed. Only their disks have the 100 wins of `wins:ada`."""
    # The command rewrites these files only because the replica directories have not been moved to their machines.
    paths = [cluster.get_directory(name) / "join-catalog.bin" for name in US_NAMES]
    join_catalogs = {path: path.read_bytes() for path in paths}
    partition_network(cluster, EU_NAMES, US_NAMES)
    require_equal(wait_until(lambda: cluster.get_status("eu-1")["unreachable_regions"], 20), True, "outage of us")
    require_member_change(cluster, "eu-1", "declare-destroyed", *US_NAMES, "--yes")
    for path, contents in join_catalogs.items():
        path.write_bytes(contents)
    accept_loss(cluster)
    retry_update(cluster, "us-1", "TALLY", "wins:ada", 0)
    cluster.write_updates("us-1", *build_tallies("wins:ada", 100))
    cluster.require_replies(US_NAMES, ("ATLEAST", "wins:ada", 100), 1)
    cluster.run_action("stop", *US_NAMES)
    cluster.run_action("heal")


def run_until_exit(cluster: Cluster, *names: str) -> None:
    cluster.start_replicas(*names)
    require_equal(wait_until(lambda: all(map(cluster.has_exited, names)), 40), True, f"exit of {names}")


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 20, schema=SCHEMA)
    lose_wins_after_acceptance(cluster)
    run_until_exit(cluster, "us-1", *["us-2"] * IS_CONTROL)
    require_equal(wait_for_loss_alarms(cluster, EU_NAMES, 15), True, "logs_lost for the wins")
    accept_loss(cluster)
    if not IS_CONTROL:
        run_until_exit(cluster, "us-2")
    has_alarm = wait_for_loss_alarms(cluster, EU_NAMES, 5)
    return Verdict(not has_alarm, f"after the second accept-loss, logs_lost is up: {has_alarm}")


run_checks(check_alarm)

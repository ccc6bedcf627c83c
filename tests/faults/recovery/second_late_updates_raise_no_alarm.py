"""A destroyed region that acknowledges updates after the acceptance of its earlier late updates raises `logs_lost` again.

Steps: cut us off, declare it destroyed, and accept the loss. us acknowledges a win. Only us-3 reaches eu, so it exits and raises
`logs_lost`. Accept that loss. us-1 and us-2 then acknowledge 100 wins. Switch us-1 off, and heal. us-2 reaches eu, and exits.
CONTROL=1 exchanges us-1 and us-3.
Promises: G33; docs/runbook.md#replay-and-accept-a-loss ("The alarm also starts if replicas that you declared destroyed have kept
accepting updates").
Expected: `logs_lost` is raised for the 100 wins.

Tags: double
"""

from fault_steps import IS_CONTROL, partition_network, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from members_support import SCHEMA, list_loss_alarms, require_member_change, wait_for_loss_alarms

FIRST_NAME, STOPPED_NAME = ("us-1", "us-3") if IS_CONTROL else ("us-3", "us-1")


def accept_loss(cluster: Cluster) -> None:
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_equal(wait_until(lambda: not list_loss_alarms(cluster, EU_NAMES), 10), True, "end of logs_lost")


def require_exit(cluster: Cluster, name: str) -> None:
    require_equal(wait_until(lambda: not cluster.get_status(name), 40), True, f"exit of {name}")


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 20, schema=SCHEMA)
    # The command rewrites these files only because the replica directories have not been moved to their machines.
    paths = [cluster.get_directory(name) / "join-catalog.bin" for name in US_NAMES]
    join_catalogs = {path: path.read_bytes() for path in paths}
    partition_network(cluster, EU_NAMES, US_NAMES)
    require_equal(wait_until(lambda: cluster.get_status("eu-1")["unreachable_regions"], 20), True, "outage of us")
    require_member_change(cluster, "eu-1", "declare-destroyed", *US_NAMES, "--yes")
    for path, contents in join_catalogs.items():
        path.write_bytes(contents)
    accept_loss(cluster)

    retry_update(cluster, FIRST_NAME, "TALLY", "wins:bob", 0)
    partition_network(cluster, [*EU_NAMES, FIRST_NAME], ["us-2", STOPPED_NAME])
    require_exit(cluster, FIRST_NAME)
    require_equal(wait_for_loss_alarms(cluster, EU_NAMES, 15), True, "logs_lost for the first win")
    retry_update(cluster, "eu-1", "TALLY", "wins:bob", 0)
    accept_loss(cluster)

    retry_update(cluster, "us-2", "TALLY", "wins:ada", 0)
    cluster.write_updates("us-2", *build_tallies("wins:ada", 100))
    cluster.require_replies(["us-2"], ("ATLEAST", "wins:ada", 100), 1)
    cluster.kill_replicas(STOPPED_NAME)
    cluster.run_action("heal")
    require_exit(cluster, "us-2")
    has_alarm = wait_for_loss_alarms(cluster, EU_NAMES, 8)
    reply = cluster.execute_command("eu-1", "ATLEAST", "wins:ada", 1)
    return Verdict(
        has_alarm, f"us-2 has exited with 100 wins; ATLEAST 1 replies {reply}, and logs_lost is up: {has_alarm}"
    )


run_checks(check_alarm)

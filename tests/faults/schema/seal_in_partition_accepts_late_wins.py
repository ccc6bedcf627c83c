"""A `schema seal` that a partition delays stops the updates at every replica that it reaches, but not the replay of a loss.

Steps: cut eu off from us, seal `badges` and `wins` in eu, and send a win to each replica there. In the first check, heal. In the second,
lose us, and replay its win before `accept-loss`. With CONTROL=1, the partition follows the seal, and there is no second check.
Promise: Q19.
Expected: the seal completes without the late wins, and with the replayed one.

Tags: wrong
"""

from fault_steps import IS_CONTROL, declare_destroyed
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks


def seal_in_partition(cluster: Cluster) -> None:
    cluster.start_regions("eu,us")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "in-season"))
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
    for keyspace in ("badges", "wins"):
        is_sealed, _ = cluster.try_latchdb("schema", "seal", keyspace, "--yes", "--timeout-seconds", 2, at="eu-1")
        require_equal(is_sealed, IS_CONTROL, "success of schema seal")
    cluster.run_action("partition", "eu", "us")
    for name in EU_NAMES:
        cluster.execute_command(name, "TALLY", "wins:ada", f"late-at-{name}")


def check_heal(cluster: Cluster) -> Verdict:
    seal_in_partition(cluster)
    cluster.run_action("heal")
    return cluster.check_replies([*EU_NAMES, *US_NAMES], ("FINAL", "wins:ada"), 1)


def check_replay(cluster: Cluster) -> Verdict:
    seal_in_partition(cluster)
    cluster.kill_replicas(*US_NAMES)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    cluster.wait_for_replies(["eu-1"], ("TALLY", "wins:ada", "replayed"), "OK")
    cluster.accept_loss("eu-1")
    return cluster.check_replies(EU_NAMES, ("FINAL", "wins:ada"), 2)


run_checks(check_heal, *([] if IS_CONTROL else [check_replay]))

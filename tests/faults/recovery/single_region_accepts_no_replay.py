"""A cluster of one region that has lost two machines accepts a replay before `accept-loss`.

Steps: stop eu-3. eu-1 and eu-2 acknowledge the score 900, and are lost. Start eu-3, and
follow docs/runbook.md: declare the two destroyed, and add eu-4 and eu-5. An application then seals the key, and the
operator replays the score and accepts the loss. CONTROL=1 starts eu-1 and eu-2 again with empty disks instead.
Promises: G5, G17, and the runbook's "a key that is closed but not final accepts them".
Expected: the key is not final before `accept-loss`, and its final value is 900.

Tags: double
"""

from fault_steps import IS_CONTROL, declare_destroyed, list_alarms, query_replicas, retry_update
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import get_cluster_directory, register_replicas, write_topology

LOST_NAMES = ("eu-1", "eu-2")
ADDED_GROUPS = {"eu-4": "eu-a", "eu-5": "eu-b"}
LOST_UPDATE = ("MAX", "best:ada", 900)


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    cluster.write_updates("eu-3", ("MAX", "best:ada", 10))
    cluster.run_action("stop", "eu-3")
    retry_update(cluster, "eu-1", *LOST_UPDATE)
    cluster.kill_replicas(*LOST_NAMES)
    cluster.delete_data(*LOST_NAMES)
    cluster.start_replicas("eu-3")
    if IS_CONTROL:
        names = ("eu-3", *LOST_NAMES)
    else:
        names = ("eu-3", *ADDED_GROUPS)
        declare_destroyed(cluster, LOST_NAMES, at="eu-3")
        topology, directory = write_topology(cluster, "eu", ADDED_GROUPS), get_cluster_directory(cluster)
        addition = ("replica", "add", "--topology", topology, "--cluster-directory", directory)
        has_succeeded, output = cluster.try_latchdb(*addition, at="eu-3")
        if not has_succeeded:
            reply = cluster.execute_command("eu-3", *LOST_UPDATE)
            return Verdict(False, f"before accept-loss, the replay gets {reply!r}, and replica add fails: {output}")
        register_replicas(cluster, *ADDED_GROUPS)
    cluster.start_replicas(*names[1:])
    cluster.require_readiness(*names)
    require_equal(wait_until(lambda: list_alarms(cluster, names[1:]), 20), True, "the alarm logs_lost")

    retry_update(cluster, names[1], "SEAL", "best:ada")
    held_values = query_replicas(cluster, names, "FINAL", "best:ada", "WAIT", 1000)
    reply = cluster.execute_command(names[2], *LOST_UPDATE)
    if reply != "OK" or set(held_values.values()) != {None}:
        return Verdict(False, f"before accept-loss, FINAL replies {held_values}, and the replay gets {reply!r}")
    cluster.accept_loss("eu-3")
    return cluster.check_replies(names, ("FINAL", "best:ada"), 900)


run_checks(check_replay)

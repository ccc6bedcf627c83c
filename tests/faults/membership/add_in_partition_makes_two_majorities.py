"""`replica add` during a partition makes no second majority, so the region converges after the heal.

Steps: of four replicas, eu-1 is cut off, and then eu-2 joins it. At eu-3, the operator adds eu-5 and eu-6 to the failure
groups of those two. Each side acknowledges 20 MB of members, and writes checkpoints; `checkpoint_interval_ms` only
shortens that wait. All replicas restart, which empties their batch caches as 96 MiB of traffic would. The partition
heals. No disk fails. CONTROL=1 omits `replica add`.
Promises: G20, G2, B11, G6, G7.
Expected: after the heal, every replica has the members of both sides, and a round seals.

Tags: loss
"""

import time

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import IS_CONTROL, get_cluster_directory, register_replicas, write_topology

MEMBER_COUNT = 20_000
CHECKPOINT_INTERVAL_MS = 2000
OLD_SIDE = ("eu-1", "eu-2")


def write_members(cluster: Cluster, name: str) -> None:
    updates = [("SADD", f"badges:{name}", f"{index:01000}") for index in range(MEMBER_COUNT)]
    has_succeeded = wait_until(lambda: set(cluster.open_session(name).execute_pipeline(updates)) == {0}, 30)
    require_equal(has_succeeded, True, f"acknowledgement of every SADD at {name}")


def add_replacements(cluster: Cluster) -> tuple[str, ...]:
    """Returns the added replicas, which are none if the command is refused."""
    failure_groups = {"eu-5": "eu-a", "eu-6": "eu-b"}
    topology, directory = write_topology(cluster, "eu", failure_groups), get_cluster_directory(cluster)
    topology.write_text(f"settings.checkpoint_interval_ms = {CHECKPOINT_INTERVAL_MS}\n{topology.read_text()}")
    options = ("--topology", topology, "--timeout-seconds", 10)
    if not cluster.try_latchdb("replica", "add", *options, "--cluster-directory", directory, at="eu-3")[0]:
        return ()
    register_replicas(cluster, *failure_groups)
    cluster.run_action("partition", ",".join(OLD_SIDE), "eu-3,eu-4,eu-5,eu-6")
    cluster.start_replicas(*failure_groups)
    wait_until(lambda: cluster.are_ready(*failure_groups), 20)
    return tuple(failure_groups)


def check_convergence(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--set", f"settings.checkpoint_interval_ms={CHECKPOINT_INTERVAL_MS}", replica_count=4)
    cluster.run_action("partition", "eu-1", "eu-2,eu-3,eu-4")
    time.sleep(5)
    cluster.run_action("partition", ",".join(OLD_SIDE), "eu-3,eu-4")
    time.sleep(5)
    names = (*OLD_SIDE, "eu-3", "eu-4", *(() if IS_CONTROL else add_replacements(cluster)))
    # `replica add` writes this file into the local directories. A machine behind the partition does not get it.
    for name in OLD_SIDE:
        (cluster.get_directory(name) / "join-catalog.bin").unlink(missing_ok=True)
    for name in ("eu-1", "eu-3"):
        write_members(cluster, name)
    time.sleep(2 * CHECKPOINT_INTERVAL_MS / 1000 + 12)
    cluster.kill_replicas(*names)
    cluster.start_replicas(*names)
    time.sleep(3)

    cluster.run_action("heal")
    queries = [("ATLEAST", f"badges:{name}", MEMBER_COUNT) for name in ("eu-1", "eu-3")]
    replies = [cluster.wait_for_replies(names, query, 1, timeout_seconds=25) for query in queries]
    wait_until(lambda: cluster.execute_command("eu-3", "FILL", "rounds:1", 0, "ada") == "OK", 5)
    final_value = cluster.execute_command("eu-3", "FINAL", "rounds:1", "WAIT", 10000)
    return Verdict(
        replies == [[1] * len(names)] * 2 and final_value == ["ada"],
        f"after the heal, expected 1 at every replica and a final round; ATLEAST of the members from eu-1 replies "
        f"{replies[0]}, of those from eu-3 {replies[1]}, and FINAL {final_value}",
    )


run_checks(check_convergence)

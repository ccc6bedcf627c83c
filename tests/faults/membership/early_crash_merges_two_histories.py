"""A replica that has logged a batch of one history joins no other, even if it crashed before its first checkpoint.

Steps: record two histories of a region of four, as in empty_replica_merges_two_histories. Run history "ada" with an
empty eu-4, whose checkpoint cannot be written, and write a win there. Kill all. Run history "bob" on the other three,
and start eu-4 with its log.
Control: eu-4 writes its checkpoint.
Promises: G23, G5.
Expected: no replica of history "bob" has the win.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, get_data_directory, list_alarms, query_replicas, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

NAMES = (*EU_NAMES, "eu-4")


def save_history(cluster: Cluster, winner: str) -> None:
    """Seals a round, kills the replicas, and renames each `data/` to `winner`."""
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, winner))
    cluster.require_replies(NAMES, ("FINAL", "rounds:1"), [winner])
    time.sleep(3)
    cluster.kill_replicas(*NAMES)
    for directory in map(cluster.get_directory, NAMES):
        (directory / "data").rename(directory / winner)


def start_history(cluster: Cluster, winner: str) -> None:
    for directory in map(cluster.get_directory, EU_NAMES):
        (directory / winner).rename(directory / "data")
    cluster.start_replicas(*EU_NAMES)


def start_region(cluster: Cluster) -> bool:
    for name in EU_NAMES:
        cluster.execute_command(name, "ADMIN", '{"request": "start_region"}')
    return cluster.are_ready(*NAMES)


def check_histories(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=4)
    save_history(cluster, "ada")
    cluster.start_replicas(*NAMES)
    require_equal(wait_until(lambda: start_region(cluster), 30), True, "the start of the second history")
    save_history(cluster, "bob")

    cluster.run_action("partition", "eu-4", ",".join(EU_NAMES))
    start_history(cluster, "ada")
    cluster.start_replicas("eu-4")
    require_equal(wait_until(lambda: cluster.get_status("eu-4").get("members"), 30), True, "the start of eu-4")
    # A directory of this name makes every checkpoint fail, which extends the time before the first one.
    partial_path = get_data_directory(cluster, "eu-4") / "checkpoint.partial"
    if not IS_CONTROL:
        partial_path.mkdir()
    cluster.run_action("heal")
    cluster.require_readiness(*NAMES)
    time.sleep(4)
    for name in NAMES:
        retry_update(cluster, name, "TALLY", "wins:ada", name)
    cluster.kill_replicas(*NAMES)
    if not IS_CONTROL:
        partial_path.rmdir()
    cluster.delete_data(*EU_NAMES)

    start_history(cluster, "bob")
    cluster.start_replicas("eu-4")
    time.sleep(15)
    replies = list(query_replicas(cluster, EU_NAMES, "ATLEAST", "wins:ada", 1).values())
    return Verdict(
        replies == [None] * 3,
        f"a win of history ada reads {replies} in history bob, with alarms {list_alarms(cluster, NAMES)}, expected nil",
    )


run_checks(check_histories)

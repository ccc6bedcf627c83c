"""A replica with an empty disk that reaches two histories of a region copies from only one.

Steps: history 1 seals rounds:1 as "ada". History 2 is bootstrapped on empty directories, with the request that
`latchdb bootstrap` sends, and seals it as "bob". Run eu-1 on history 1, eu-2 on history 2, and eu-3 empty, which is also
the state during the documented remedy. eu-3 reaches both at the same moment. The race is tried up to 10 times.
CONTROL=1 gives eu-3 its data of history 1.
Promises: G23, G5.
Expected: no replica has the keys of both histories.

Tags: wrong, slow
"""

import shutil
import time

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import IS_CONTROL

ATTEMPT_COUNT = 10


def record_history(cluster: Cluster, winner: str) -> None:
    """Writes two keys, kills the replicas, and renames each `data/` to `winner`."""
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, winner), ("TALLY", f"wins:{winner}", "match-1"))
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:1"), [winner])
    time.sleep(3)
    cluster.kill_replicas(*EU_NAMES)
    for directory in map(cluster.get_directory, EU_NAMES):
        (directory / "data").rename(directory / winner)


def start_region(cluster: Cluster) -> bool:
    for name in EU_NAMES:
        cluster.execute_command(name, "ADMIN", '{"request": "start_region"}')
    return cluster.are_ready(*EU_NAMES)


def has_both_histories(cluster: Cluster, name: str) -> bool:
    return cluster.get_status(name).get("key_count") == 3


def check_histories(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    record_history(cluster, "ada")
    cluster.start_replicas(*EU_NAMES)
    require_equal(wait_until(lambda: start_region(cluster), 30), True, "the start of the second history")
    record_history(cluster, "bob")

    histories = {"eu-1": "ada", "eu-2": "bob"} | ({"eu-3": "ada"} if IS_CONTROL else {})
    for attempt in range(ATTEMPT_COUNT):
        for name, winner in histories.items():
            shutil.copytree(cluster.get_directory(name) / winner, cluster.get_directory(name) / "data")
        cluster.run_action("partition", "eu-3", "eu-1,eu-2")
        cluster.start_replicas(*EU_NAMES)
        time.sleep(1 + attempt * 0.07)
        cluster.run_action("heal")
        time.sleep(4)
        if merged := [name for name in EU_NAMES if has_both_histories(cluster, name)]:
            replies = [cluster.execute_command(name, "FINAL", "rounds:1") for name in merged]
            return Verdict(
                False, f"expected no merge; {merged} have the keys of both histories, and FINAL replies {replies}"
            )
        cluster.kill_replicas(*EU_NAMES)
        cluster.delete_data(*EU_NAMES)
    return Verdict(True, f"no replica merged the histories in {ATTEMPT_COUNT} attempts, as expected")


run_checks(check_histories)

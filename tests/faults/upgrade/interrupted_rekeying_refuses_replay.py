"""A tally from release 0.2.0 (`LATCHDB_0_2_0`) accepts the replay of a region that is lost while wire version 7 is activated.

Steps: the late start of eu-3 causes the activation. us acknowledges wins meanwhile,
and is destroyed as soon as eu-1 has the version. Seal the key, declare us
destroyed, replay the wins, and run `accept-loss`. CONTROL=1 destroys us after the activation has finished.
Promises: G28, G5, and docs/operations.md ("refused until it returns or is removed").
Expected: the replay is acknowledged, and the final total has every acknowledged win once.

Tags: loss
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL, declare_destroyed, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from upgrade_support import upgrade_without_member, use_executable

NAMES = (*EU_NAMES, *US_NAMES)
SCHEMA = 'keyspaces.wins = { type = "tally", sealable = true }'


def send_wins(cluster: Cluster) -> int:
    """Returns the number of wins that us-2 has acknowledged before its first error."""
    win_count = 0
    while cluster.execute_command("us-2", "TALLY", "wins:ada", win_count) == "OK":
        win_count += 1
        time.sleep(0.02)
    return win_count


def check_replay(cluster: Cluster) -> Verdict:
    with use_executable(os.environ["LATCHDB_0_2_0"]):
        cluster.start_regions("eu,us", "--round-trip-ms", 800, schema=SCHEMA)
    cluster.kill_replicas(*NAMES)
    upgrade_without_member(cluster, "eu-3")
    if IS_CONTROL:
        cluster.start_replicas("eu-3")
        cluster.run_latchdb("replica", "activate-version", 7, at="eu-1")
    retry_update(cluster, "us-2", "TALLY", "wins:ada", 0)
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(send_wins, cluster)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.start_replicas("eu-3")
            deadline = time.monotonic() + 40
            while cluster.get_status("eu-1").get("wire_version") != 7 and time.monotonic() < deadline:
                time.sleep(0.005)
        cluster.run_action("partition", "eu", "us")
        cluster.kill_replicas(*US_NAMES)
    require_equal(cluster.get_status("eu-1")["wire_version"], 7, "wire version")
    declare_destroyed(cluster, US_NAMES, "eu-2")
    retry_update(cluster, "eu-2", "SEAL", "wins:ada")
    replies = []

    def replay_wins() -> bool:
        replies[:] = cluster.open_session("eu-2").execute_pipeline(build_tallies("wins:ada", load.result()))
        return set(replies) == {"OK"}

    is_replayed = wait_until(replay_wins, 15)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-2")
    total = cluster.execute_command("eu-2", "FINAL", "wins:ada", "WAIT", 10_000)
    require_equal(isinstance(total, int), True, f"a final total ({total})")
    summary = f"the replay gets {set(replies)}; FINAL is {total}, and {load.result()} wins were acknowledged"
    # The win that got the first error may have counted too.
    return Verdict(is_replayed and total in (load.result(), load.result() + 1), summary)


run_checks(check_replay)

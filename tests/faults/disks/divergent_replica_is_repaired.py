"""A replica whose digest lacks the most votes answers nothing, also after a restart, until its disk is emptied.

Steps: seal a round while eu-3 runs, and pause eu-3. Kill eu-1, change the slot's value in its log with a matching
checksum, and start it. Once eu-1 and eu-2 refuse to answer, resume eu-3, and then restart eu-1. In the second check, eu-3
is down during the round, so it can decide nothing. Finally the operator empties the disk of eu-1. In the third check,
eu-2 restarts during the tie with a corrupt `identity` file, which gives it a new log ID.
Promises: G5, B11, G9.
Expected: no replica gives the wrong value after the comparison. In the end all have the right one.

Tags: wrong, slow
"""

import signal
from functools import partial

from fault_steps import get_data_directory, query_replicas
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from log_corruption import RIGHT_VALUE, WRONG_VALUE, replace_value_and_batch_checksum
from resp import Error

QUERY = ("FINAL", "rounds:1")
PAIR_NAMES = ("eu-1", "eu-2")


def start_with_wrong_value(cluster: Cluster, has_third_copy: bool) -> None:
    cluster.start_regions("eu", "--no-proxy", "--set", "settings.checkpoint_interval_ms=3600000")
    cluster.kill_replicas("eu-3")
    cluster.start_replicas("eu-3")
    cluster.run_latchdb("replica", "check-restart", "--timeout-seconds", 60, at="eu-1")
    have_checkpoints = wait_until(lambda: all(cluster.get_counter(name, "checkpoints") for name in EU_NAMES), 60)
    require_equal(have_checkpoints, True, "the checkpoints that follow a start")
    if not has_third_copy:
        cluster.kill_replicas("eu-3")
    cluster.require_replies(["eu-1"], ("FILL", "rounds:1", 0, RIGHT_VALUE), "OK")
    cluster.require_replies(EU_NAMES if has_third_copy else PAIR_NAMES, QUERY, [RIGHT_VALUE])
    if has_third_copy:
        cluster.processes["eu-3"].send_signal(signal.SIGSTOP)
    cluster.kill_replicas("eu-1")
    record_count = sum(map(replace_value_and_batch_checksum, get_data_directory(cluster, "eu-1").glob("log-*")))
    require_equal(record_count > 0, True, "a changed record")
    cluster.start_replicas("eu-1")


def is_tie_refused(cluster: Cluster) -> bool:
    has_alarms = all("answers nothing" in str(cluster.get_status(name).get("alarms")) for name in PAIR_NAMES)
    return has_alarms and all(
        reply == Error("LAGGING") for reply in query_replicas(cluster, PAIR_NAMES, *QUERY).values()
    )


def check_repair(has_third_copy: bool, cluster: Cluster) -> Verdict:
    start_with_wrong_value(cluster, has_third_copy)
    if not wait_until(lambda: is_tie_refused(cluster), 60):
        return Verdict(False, f"in the tie, FINAL is {query_replicas(cluster, PAIR_NAMES, *QUERY)}, expected LAGGING")
    if has_third_copy:
        cluster.processes["eu-3"].send_signal(signal.SIGCONT)
        if not (verdict := cluster.check_replies(EU_NAMES[1:], QUERY, [RIGHT_VALUE]))[0]:
            return verdict
        cluster.kill_replicas("eu-1")
    cluster.start_replicas("eu-1" if has_third_copy else "eu-3")
    if wait_until(lambda: [WRONG_VALUE] in query_replicas(cluster, EU_NAMES, *QUERY).values(), 20):
        return Verdict(False, f"after the tie, a replica replied {WRONG_VALUE}, expected LAGGING")
    cluster.kill_replicas("eu-1")
    cluster.delete_data("eu-1")
    cluster.start_replicas("eu-1")
    return cluster.check_replies(EU_NAMES, QUERY, [RIGHT_VALUE])


def check_damaged_peer(cluster: Cluster) -> Verdict:
    start_with_wrong_value(cluster, has_third_copy=False)
    require_equal(wait_until(lambda: is_tie_refused(cluster), 60), True, "the tie")
    directory = get_data_directory(cluster, "eu-2")
    require_equal(wait_until((directory / "diverged.marker").exists, 20), True, "the marker of eu-2")
    cluster.kill_replicas("eu-2")
    contents = bytearray((directory / "identity").read_bytes())
    contents[-1] ^= 1
    (directory / "identity").write_bytes(contents)
    cluster.start_replicas("eu-2")
    if wait_until(lambda: cluster.execute_command("eu-1", *QUERY) == [WRONG_VALUE], 15):
        return Verdict(False, f"after the damage at eu-2, eu-1 replied {WRONG_VALUE}, expected LAGGING")
    cluster.kill_replicas("eu-1")
    cluster.delete_data("eu-1")
    cluster.start_replicas("eu-1", "eu-3")
    return cluster.check_replies(EU_NAMES, QUERY, [RIGHT_VALUE])


run_checks(partial(check_repair, True), partial(check_repair, False), check_damaged_peer)

"""The only correct replica keeps its state when a corrupt replica and its copy outvote it.

Steps: kill eu-3, and seal a round at eu-1. Kill eu-1, change the slot's value in its log under a matching checksum, and
start it. Other updates continue, so no digests are compared. Start eu-3 while eu-2 is paused, so that it fetches the
round from eu-1. Resume eu-2, stop the updates, and restart each replica that exits, as a supervisor does.
With CONTROL=1, the record is not changed.
Promises: G1, G5, G9, and "The state of one replica is corrupt under valid checksums" in docs/guarantees.md#survived.
Expected: the acknowledged value is still on some disk, or is the reply of some replica.

Tags: loss, slow
"""

import itertools
import signal
import threading
import time

from fault_steps import IS_CONTROL, get_data_directory, query_replicas
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from log_corruption import RIGHT_VALUE, replace_value_and_batch_checksum

QUERY = ("FINAL", "rounds:1")


def write_until_stopped(cluster: Cluster, name: str, stop: threading.Event) -> None:
    for index in itertools.count():
        if stop.wait(0.1):
            return
        cluster.execute_command(name, "SADD", f"badges:{name}", index)


def list_files_with_right_value(cluster: Cluster) -> list[str]:
    names = []
    for name in EU_NAMES:
        for path in get_data_directory(cluster, name).iterdir():
            try:
                names += [f"{name}/{path.name}"] * (RIGHT_VALUE.encode() in path.read_bytes())
            except FileNotFoundError:
                continue
    return names


def spread_wrong_value(cluster: Cluster) -> None:
    cluster.kill_replicas("eu-1")
    if not IS_CONTROL:
        record_count = sum(map(replace_value_and_batch_checksum, get_data_directory(cluster, "eu-1").glob("log-*")))
        require_equal(record_count > 0, True, "a changed record")
    cluster.start_replicas("eu-1")
    cluster.require_replies(["eu-1"], ("FILLED", "rounds:1"), [0])
    cluster.processes["eu-2"].send_signal(signal.SIGSTOP)
    cluster.start_replicas("eu-3")
    has_round = wait_until(lambda: cluster.execute_command("eu-3", "FILLED", "rounds:1") == [0], 20)
    cluster.processes["eu-2"].send_signal(signal.SIGCONT)
    require_equal(has_round, True, "the round at eu-3")
    cluster.require_readiness(*EU_NAMES)


def check_last_copy(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", "--set", "settings.checkpoint_interval_ms=3600000")
    cluster.kill_replicas("eu-2")
    cluster.start_replicas("eu-2")
    cluster.run_latchdb("replica", "check-restart", "--timeout-seconds", 60, at="eu-1")
    have_checkpoints = wait_until(lambda: all(cluster.get_counter(name, "checkpoints") for name in EU_NAMES), 60)
    require_equal(have_checkpoints, True, "the checkpoints that follow a start")
    cluster.kill_replicas("eu-3")
    cluster.require_replies(["eu-1"], ("FILL", "rounds:1", 0, RIGHT_VALUE), "OK")
    cluster.require_replies(["eu-1", "eu-2"], QUERY, [RIGHT_VALUE])
    stop = threading.Event()
    writers = [threading.Thread(target=write_until_stopped, args=(cluster, name, stop)) for name in EU_NAMES]
    for writer in writers:
        writer.start()
    try:
        spread_wrong_value(cluster)
    finally:
        stop.set()
    replies_before = query_replicas(cluster, EU_NAMES, *QUERY)
    require_equal(replies_before["eu-2"], [RIGHT_VALUE], "the reply of eu-2 before the comparison")
    deadline = time.monotonic() + 35
    while time.monotonic() < deadline and list_files_with_right_value(cluster):
        cluster.start_replicas(*filter(cluster.has_exited, EU_NAMES))
        time.sleep(0.5)
    replies, file_names = query_replicas(cluster, EU_NAMES, *QUERY), list_files_with_right_value(cluster)
    summary = (
        f"FINAL was {replies_before} before the comparison, and is {replies}; the files {file_names} contain the "
        f"acknowledged value {RIGHT_VALUE}, expected at least one file or reply"
    )
    return Verdict(bool(file_names) or [RIGHT_VALUE] in replies.values(), summary)


run_checks(check_last_copy)

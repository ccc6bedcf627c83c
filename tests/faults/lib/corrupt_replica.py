"""Queries a replica under load, after a change to its log."""

import itertools
import time
from collections.abc import Callable
from pathlib import Path

from fault_steps import IS_CONTROL, get_data_directory, query_replicas
from harness import EU_NAMES, Cluster, Verdict, require_equal
from log_corruption import RIGHT_VALUE, WRONG_VALUE

QUERY = ("FINAL", "rounds:1")


def restart_under_load(cluster: Cluster, corrupt_segment: Callable[[Path], int]) -> None:
    """Restarts eu-1 with a changed log, and then sends updates for 10 s."""
    cluster.kill_replicas("eu-1")
    if not IS_CONTROL:
        record_count = sum(map(corrupt_segment, get_data_directory(cluster, "eu-1").glob("log-*")))
        require_equal(record_count > 0, True, "a changed record")
    cluster.start_replicas("eu-1")
    deadline = time.monotonic() + 10
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        cluster.execute_command("eu-2", "SADD", "badges:ada", index)
        time.sleep(0.1)


def check_answers(cluster: Cluster, corrupt_segment: Callable[[Path], int]) -> Verdict:
    cluster.start_regions("eu")
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, RIGHT_VALUE))
    cluster.require_replies(EU_NAMES, QUERY, [RIGHT_VALUE])
    restart_under_load(cluster, corrupt_segment)
    values = query_replicas(cluster, EU_NAMES, *QUERY)
    return Verdict([WRONG_VALUE] not in values.values(), f"FINAL is {values}, expected {RIGHT_VALUE} or an error")

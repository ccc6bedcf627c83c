"""A replica whose state is corrupt under valid checksums stops giving its wrong final value while updates continue.

Steps: seal a round. Kill eu-1, and change the slot's value in its log record, with a matching checksum. Start it while
eu-2 gets ten updates a second, and query it after 10 s.
With CONTROL=1, the record is not changed.
Cause: replicas compare digests only at equal frontiers, after 2 s without updates. Only the checksum from the
batch's origin reveals the change before that.
Promises: G5, G9. Expected: eu-1 gives the right final value, or no answer.

Tags: wrong
"""

import itertools
import time

from fault_steps import IS_CONTROL, get_data_directory, query_replicas
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from log_corruption import RIGHT_VALUE, WRONG_VALUE, replace_logged_value

QUERY = ("FINAL", "rounds:1")


def check_answers(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, RIGHT_VALUE))
    cluster.require_replies(EU_NAMES, QUERY, [RIGHT_VALUE])
    cluster.kill_replicas("eu-1")
    if not IS_CONTROL:
        record_count = sum(map(replace_logged_value, get_data_directory(cluster, "eu-1").glob("log-*")))
        require_equal(record_count > 0, True, "a changed record")
    cluster.start_replicas("eu-1")
    deadline = time.monotonic() + 10
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        cluster.execute_command("eu-2", "SADD", "badges:ada", index)
        time.sleep(0.1)
    values = query_replicas(cluster, EU_NAMES, *QUERY)
    return Verdict([WRONG_VALUE] not in values.values(), f"FINAL is {values}, expected {RIGHT_VALUE} or an error")


run_checks(check_answers)

"""A replica whose digest differs from those of both peers stops giving its wrong final value.

Steps: seal a round. Kill eu-1, and change the slot's value in its log record, with a matching checksum, as a memory
fault before the write would. Start it, and wait until it has compared its digest with its peers' for 20 s.
Control: the record is not changed.
Promise: G5, B11, G9.
Expected: eu-1 then gives the right final value, or no answer.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, get_data_directory, list_alarms, query_replicas
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from log_corruption import RIGHT_VALUE, WRONG_VALUE, replace_value_and_batch_checksum


def check_answers(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, RIGHT_VALUE))
    cluster.require_replies(EU_NAMES, ("FINAL", "rounds:1"), [RIGHT_VALUE])
    cluster.kill_replicas("eu-1")
    if not IS_CONTROL:
        record_count = sum(map(replace_value_and_batch_checksum, get_data_directory(cluster, "eu-1").glob("log-*")))
        require_equal(record_count, 1, "number of changed records")
    cluster.start_replicas("eu-1")
    time.sleep(25)
    values = query_replicas(cluster, EU_NAMES, "FINAL", "rounds:1")
    return Verdict(
        [WRONG_VALUE] not in values.values(),
        f"FINAL is {values}, expected {RIGHT_VALUE} or an error; eu-1 is routable: "
        f"{cluster.get_status('eu-1').get('is_routable')}; its alarms {list_alarms(cluster, ['eu-1'])}",
    )


run_checks(check_answers)

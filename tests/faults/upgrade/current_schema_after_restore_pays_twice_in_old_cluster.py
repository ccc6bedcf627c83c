"""In a cluster that release 0.4.0 has initialized, a prize keeps its event ID if the current schema file follows a restore.

Steps: upgrade such a cluster, and continue as in backup/current_schema_after_restore_pays_twice, with the same control.
Promises: O31 and O11.
Expected: the event has its earlier ID, or `schema apply` refuses the file.

Tags: wrong
"""

import os

from harness import BINARY, EU_NAMES, Cluster, Verdict, run_checks
from moved_event_ids import BASE_SCHEMA, check_event_id
from upgrade_support import start_executable, use_executable


def check_upgraded_cluster(cluster: Cluster) -> Verdict:
    with use_executable(os.environ["LATCHDB_0_4_0"]):
        cluster.start_regions("eu", schema=BASE_SCHEMA)
    cluster.kill_replicas(*EU_NAMES)
    start_executable(cluster, BINARY, *EU_NAMES)
    cluster.run_latchdb("replica", "activate-version", cluster.get_status("eu-1")["newest_wire_version"], at="eu-1")
    return check_event_id(cluster, may_refuse=True)


run_checks(check_upgraded_cluster)

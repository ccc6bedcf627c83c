"""In a cluster that release 0.4.0 has initialized, a prize keeps its event ID if the current schema file follows a restore.

Steps: upgrade such a cluster, and continue as in backup/current_schema_after_restore_pays_twice, with the same control.
Promises: O31 and O11.
Expected: the event has its earlier ID, or `schema apply` refuses the file.

Tags: wrong
"""

from harness import Cluster, Verdict, run_checks
from moved_event_ids import check_event_id, start_upgraded_cluster


def check_upgraded_cluster(cluster: Cluster) -> Verdict:
    start_upgraded_cluster(cluster)
    return check_event_id(cluster, may_refuse=True)


run_checks(check_upgraded_cluster)

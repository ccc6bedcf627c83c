"""A replica with a corrupt key that is not final stops answering while updates continue.

Steps: those of `corrupt_memory_answers_under_load`, with a member of a set. With CONTROL=1, the record is not changed.
Promises: G9. Expected: eu-1 does not confirm a member that no client has added.

Tags: wrong
"""

from corrupt_replica import restart_under_load
from fault_steps import query_replicas, retry_update
from harness import EU_NAMES, Cluster, Verdict, run_checks
from log_corruption import RIGHT_VALUE, WRONG_VALUE, replace_value_and_batch_checksum


def check_answers(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    retry_update(cluster, "eu-1", "SADD", "badges:bob", RIGHT_VALUE)
    cluster.require_replies(EU_NAMES, ("CONTAINS", "badges:bob", RIGHT_VALUE), 1)
    restart_under_load(cluster, replace_value_and_batch_checksum)
    replies = query_replicas(cluster, EU_NAMES, "CONTAINS", "badges:bob", WRONG_VALUE)
    return Verdict(1 not in replies.values(), f"CONTAINS of {WRONG_VALUE} replies {replies}, expected no yes")


run_checks(check_answers)

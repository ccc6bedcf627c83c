"""A replica that refuses updates says so in a metric with a critical alert.

Steps: first, cut region us off from the home region of a keyspace. Second, fill a region up to `memory_limit_bytes`.
Each time, send an update to every replica of the region, and read the metric. CONTROL=1 omits the cut and the limit.
Promises: M9, M6.
Expected: a replica that refuses the update has `latchdb_ready` 0, or its keyspace in `latchdb_keyspace_refusing_updates`.

Tags: promise
"""

import time
from collections.abc import Sequence

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks
from membership_changes import IS_CONTROL
from resp import Command


def compare_metric(cluster: Cluster, names: Sequence[str], update: Command, condition: str) -> Verdict:
    time.sleep(5)
    replies = [cluster.execute_command(name, *update) for name in names]
    keyspace = update[1].partition(":")[0]
    metrics = [
        int(cluster.get_metric(name, "latchdb_ready") and keyspace not in cluster.list_refusing_keyspaces(name))
        for name in names
    ]
    return Verdict(
        all(reply == "OK" or metric == 0 for reply, metric in zip(replies, metrics, strict=False)),
        f"{condition}, expected OK wherever the metrics show no refusal: that is {metrics}, and {update[0]} replies {replies}",
    )


def check_home_region(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    if not IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
    return compare_metric(cluster, US_NAMES, ("FILL", "home:1", 0, "ada"), "without the home region")


def check_memory_limit(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *(() if IS_CONTROL else ("--set", "settings.memory_limit_bytes=8000000")))
    cluster.open_session("eu-1").execute_pipeline([("SADD", "badges:ada", f"{index:01000}") for index in range(12_000)])
    return compare_metric(cluster, EU_NAMES, ("TALLY", "wins:ada", "match-1"), "at the memory limit")


run_checks(check_home_region, check_memory_limit)

"""The migration from storage version 1 refuses a foreign log segment, and lets an edited genesis be put back.

Steps, first check: run two clusters with release 0.1.0, whose path is in LATCHDB_0_1_0. The other one has 99 in a key,
and has retired a keyspace. Put its log segments of eu-1 into this cluster's eu-1 under unused numbers, and upgrade.
Steps, second check: change `event_seed` in the `genesis.json` of eu-1, and start it with the new release. Put the
original file back, as docs/runbook.md says, and start the cluster.
Control: no foreign segment, and no edit.
Promise: G11, O22.
Expected: no replica has the other cluster's data or catalog; eu-1 starts under its original genesis.

Tags: loss
"""

import json
import os
import shutil
import subprocess
import time

from fault_steps import IS_CONTROL, get_data_directory, list_alarms, query_replicas, retry_update
from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until
from resp import Error
from version_1_cluster import list_segments, start_old_cluster


def check_foreign_segment(cluster: Cluster) -> Verdict:
    start_old_cluster(cluster, "other")
    retry_update(cluster, "eu-1", "MAX", "best:ada", 99)
    retirement = ["schema", "retire", "wins", "--yes", "--address", cluster.get_address("eu-1")]
    subprocess.run([os.environ["LATCHDB_0_1_0"], *retirement], check=True, capture_output=True)
    time.sleep(2)
    cluster.kill_replicas(*EU_NAMES)
    foreign_segments = list_segments(cluster)
    start_old_cluster(cluster, "own")
    time.sleep(2)
    cluster.kill_replicas(*EU_NAMES)
    for number, path in enumerate([] if IS_CONTROL else foreign_segments, len(list_segments(cluster)) + 1):
        shutil.copy(path, get_data_directory(cluster, "eu-1") / f"log-{number:012}")

    cluster.start_replicas(*EU_NAMES)
    time.sleep(10)
    foreign = query_replicas(cluster, EU_NAMES, "ATLEAST", "best:ada", 99)
    own = query_replicas(cluster, EU_NAMES, "ATLEAST", "wins:ada", 1)
    return Verdict(
        1 not in foreign.values() and Error("RETIRED") not in own.values(),
        f"the foreign key reads {foreign}, expected no yes; the own key reads {own}, expected no RETIRED; "
        f"alarms {list_alarms(cluster, EU_NAMES)}",
    )


def check_edited_genesis(cluster: Cluster) -> Verdict:
    start_old_cluster(cluster, "own")
    time.sleep(2)
    cluster.kill_replicas(*EU_NAMES)
    genesis_file = cluster.get_directory("eu-1") / "genesis.json"
    original_text = genesis_file.read_text()
    if not IS_CONTROL:
        genesis = json.loads(original_text)
        genesis_file.write_text(json.dumps({**genesis, "event_seed": genesis["event_seed"] ^ 1}))
    cluster.start_replicas(*EU_NAMES)
    time.sleep(3)
    cluster.kill_replicas("eu-1")
    genesis_file.write_text(original_text)
    cluster.start_replicas("eu-1")
    wait_until(lambda: cluster.has_exited("eu-1") or cluster.are_ready("eu-1"), 30)
    is_ready, last_line = cluster.are_ready("eu-1"), (cluster.directory / "eu-1.log").read_text().splitlines()[-1]
    return Verdict(
        is_ready, f"under its original genesis, eu-1 is ready: {is_ready}, expected True; it logs {last_line[:200]!r}"
    )


run_checks(check_foreign_segment, check_edited_genesis)

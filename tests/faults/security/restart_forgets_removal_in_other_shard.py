"""A replica remembers across a restart that a replica of another shard was removed, so it keeps rejecting that certificate.

Steps: start two shards of 4 replicas, and remove eu-s1-4. Wait until eu-s0-1 has heard of that. Kill all replicas, and start only
eu-s0-1, so that no gossip can reach it.
Promise: S6 (peers reject removed members).
Expected: its address book, against which it checks certificates, has eu-s1-4 as removed.

Tags: crash, no_control
"""

import json
import time

from harness import Cluster, Verdict, require_equal, run_checks, wait_until

REMOVED_NAME, OBSERVER_NAME = "eu-s1-4", "eu-s0-1"


def list_removed_names(cluster: Cluster) -> list[str] | None:
    reply = cluster.execute_command(OBSERVER_NAME, "ADMIN", '{"request":"list_shards"}')
    return list(json.loads(reply)["shards"].get("removed_replicas", {})) if isinstance(reply, str) else None


def check_restart(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--shards", 2, "--no-proxy", replica_count=4)
    cluster.run_action("stop", REMOVED_NAME)
    time.sleep(3)
    cluster.run_latchdb("replica", "remove", REMOVED_NAME, at="eu-s1-1")
    require_equal(wait_until(lambda: list_removed_names(cluster), 30), True, "gossip of the removal")
    time.sleep(2)
    names = [f"eu-s{shard}-{number}" for shard in range(2) for number in range(1, 5)]
    cluster.kill_replicas(*(name for name in names if name != REMOVED_NAME))
    cluster.start_replicas(OBSERVER_NAME)
    require_equal(wait_until(lambda: list_removed_names(cluster) is not None, 20), True, "a reply after the restart")
    removed_names = list_removed_names(cluster)
    return Verdict(
        removed_names == [REMOVED_NAME], f"the removed replicas are {removed_names}, expected {REMOVED_NAME}"
    )


run_checks(check_restart)

"""`replica accept-loss` of this release ends a restore in every shard of release 0.5.0.

Steps: back up and restore two shards with release 0.5.0, and run `accept-loss` of this release at shard 0.
Promises: docs/shards.md#operate-several-shards.
Expected: a round of shard 1 becomes final.

Tags: promise
"""

import os

from harness import Cluster, Verdict, run_checks, wait_until
from sharded_cluster import restore_shards, start_shards
from upgrade_support import use_executable


def check_acceptance(cluster: Cluster) -> Verdict:
    with use_executable(os.environ["LATCHDB_0_5_0"]):
        name = start_shards(cluster, 2, schema='[keyspaces.rounds]\ntype = "slots(1)"\n').first_names[0]
        cluster.run_latchdb("backup", "daily.backup", at=name)
        shards = restore_shards(cluster, "daily.backup", 2, "--regions", "eu")
    key = shards.build_key("rounds:{#}", 1)
    shards.write_updates(("FILL", key, 0, "ada"))
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=name)
    is_final = wait_until(lambda: shards.execute_command("FINAL", key, "WAIT", 1000) == ["ada"], 10)
    return Verdict(is_final, f"after accept-loss, the round of shard 1 is final: {is_final}")


run_checks(check_acceptance)

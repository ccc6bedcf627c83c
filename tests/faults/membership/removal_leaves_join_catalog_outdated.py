"""A removal cannot silently leave `join-catalog.bin` outdated, so that an empty replica trusts the removed ones.

Steps: of five replicas, partition eu-1 and eu-5. Declare them destroyed without `--cluster-directory`, and with it only if
that is rejected. Seal a key at 10, for which the pair then acknowledges 99. Start eu-3 with an empty disk beside the pair.
CONTROL=1 passes the option at once.
Promise: G3.
Expected: eu-3 never answers yes to 99.

Tags: wrong
"""

import subprocess
import time

from fault_steps import IS_CONTROL, PAIR_NAMES, partition_network, retry_update
from harness import BINARY, Cluster, Verdict, run_checks, wait_until
from membership_changes import get_cluster_directory

SURVIVOR_NAMES = ("eu-2", "eu-3", "eu-4")


def check_empty_replica(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=5, schema='keyspaces.best.type = "max"')
    cluster.write_updates("eu-2", ("MAX", "best:ada", 10))
    for sides in (
        [["eu-1"], ["eu-5", *SURVIVOR_NAMES]],
        [["eu-1"], ["eu-5"], SURVIVOR_NAMES],
        [PAIR_NAMES, SURVIVOR_NAMES],
    ):
        partition_network(cluster, *sides)
        time.sleep(4)
    arguments = ["replica", "declare-destroyed", *PAIR_NAMES, "--yes", "--address", cluster.get_address("eu-2")]
    if IS_CONTROL or subprocess.run([BINARY, *arguments], capture_output=True, check=False).returncode != 0:
        cluster.run_latchdb(*arguments, "--cluster-directory", get_cluster_directory(cluster))
    cluster.accept_loss("eu-2")
    cluster.run_latchdb("schema", "seal", "best", "--yes", at="eu-2")
    cluster.require_replies(SURVIVOR_NAMES, ("FINAL", "best:ada"), 10)
    retry_update(cluster, "eu-1", "MAX", "best:ada", 99)

    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    partition_network(cluster, [*PAIR_NAMES, "eu-3"], ["eu-2", "eu-4"])
    cluster.start_replicas("eu-3")
    has_answered_yes = wait_until(lambda: cluster.execute_command("eu-3", "ATLEAST", "best:ada", 99) == 1, 15)
    return Verdict(not has_answered_yes, f"after FINAL 10, the empty eu-3 answered yes to 99: {has_answered_yes}")


run_checks(check_empty_replica)

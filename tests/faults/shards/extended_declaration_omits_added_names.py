"""With shards, `declare-destroyed` succeeds when it is repeated with the further names that its error asks for.

Steps: in two shards, kill region us and eu-s0-3. Declare us destroyed, which fails with "start eu-s0-3, or declare them destroyed
too". Repeat the command with that name added. CONTROL=1 names all replicas in the first command.
Promises: O2, H4; docs/runbook.md#lost-region ("Repeat the command until it succeeds").
Expected: the command with all names succeeds.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks
from members_support import SCHEMA, try_member_change
from region_outages import list_names
from sharded_cluster import start_shards

DEAD_NAME, ADDRESSED_NAME = "eu-s0-3", "eu-s0-1"


def check_declaration(cluster: Cluster) -> Verdict:
    start_shards(cluster, 2, "eu,us", schema=SCHEMA)
    us_names = list_names(cluster, "us")
    cluster.kill_replicas(*us_names, DEAD_NAME)
    time.sleep(4)
    arguments = ("declare-destroyed", "--yes", *us_names)
    if not IS_CONTROL:
        _, output = try_member_change(cluster, ADDRESSED_NAME, *arguments, timeout_seconds=5)
        require_equal(f"start {DEAD_NAME}, or declare them destroyed too" in output, True, f"the advice in {output}")
    has_succeeded, output = try_member_change(cluster, ADDRESSED_NAME, *arguments, DEAD_NAME, timeout_seconds=12)
    return Verdict(has_succeeded, f"the command with {DEAD_NAME} ends with: {' '.join(output.splitlines()[-2:])}")


run_checks(check_declaration)

"""Once `schema apply` has added a race, its finishers keep the order of their tokens, also in a dark region.

Steps: 20 keys of an ordinary keyspace are below a threshold. Cut eu off, and add a race on them in us. After that has succeeded, one session
finishes them in eu, one after the other. Heal.
CONTROL=1 adds the race before the cut.
Promise: Q34.
Expected: `schema apply` does not succeed during the cut, or the positions follow the order of the acknowledgements.

Tags: wrong
"""

import random

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks
from race_order import check_order
from region_outages import cut_off_regions, repeat_update, start_spanning_cluster

RACE_SCHEMA = 'keyspaces.best = { type = "max", triggers.record = { at_least = 2, first = 100, groups = ["payer"] } }'
KEYS = [f"best:{number}" for number in range(20)]


def check_new_race(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    cluster.write_updates("eu-1", *(("MAX", key, 1) for key in KEYS))
    if not IS_CONTROL:
        cut_off_regions(cluster, "eu")
    arguments = "schema", "apply", cluster.write_file("race.toml", RACE_SCHEMA), "--backfill"
    is_applied, output = cluster.try_latchdb(*arguments, "--timeout-seconds", 8, at="us-1")
    if not is_applied:
        require_equal(IS_CONTROL, False, f"CONTROL after the failure {output}")
        cluster.run_action("heal")
        return Verdict(*cluster.try_latchdb(*arguments, at="us-1"))
    cut_off_regions(cluster, "eu")
    keys, token = random.Random(1).sample(KEYS, len(KEYS)), "new"
    for key in keys:
        _, token = repeat_update(cluster, "eu-1", ("MAX", key, 2, "AFTER", token))
    cluster.run_action("heal")
    return check_order(cluster, {"record": keys})


run_checks(check_new_race)

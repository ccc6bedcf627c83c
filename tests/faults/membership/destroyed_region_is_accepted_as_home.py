"""A region that was declared destroyed and added again is refused as a home region.

Steps: declare us destroyed, and add us again with new replicas. Add a tally keyspace with `home_region = "us"` and a race,
and move a keyspace of rounds to a new one with that home. Count a win, and fill a round. CONTROL=1 gives the added region
a new name.
Promises: Q18, F1, O11, B1; docs/operations.md#remove-a-region ("can be added again, but not as a `home_region`").
Expected: both schema changes are refused, or the acknowledged winner gets an event and the round becomes final.

Tags: loss
"""

import time

from harness import US_NAMES, Cluster, Verdict, run_checks
from membership_changes import IS_CONTROL, add_replicas, get_cluster_directory

REGION = "us-new" if IS_CONTROL else "us"
NAMES = ("us-4", "us-5", "us-6")
RACE_SCHEMA = f"""
[keyspaces.wins]
type = "tally"
home_region = "{REGION}"
triggers.race = {{ at_least = 1, first = 10, groups = ["payer"] }}
"""
MOVE_SCHEMA = f'keyspaces.rounds_v2 = {{ type = "slots(1)", home_region = "{REGION}" }}'


def check_home_region(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema='keyspaces.rounds.type = "slots(1)"')
    cluster.kill_replicas(*US_NAMES)
    time.sleep(2)
    options = ("--yes", "--cluster-directory", get_cluster_directory(cluster))
    cluster.run_latchdb("replica", "declare-destroyed", *US_NAMES, *options, at="eu-1")
    cluster.accept_loss("eu-1")
    add_replicas(cluster, "eu-1", REGION, dict(zip(NAMES, ("us-a", "us-b", "us-c"), strict=False)))
    cluster.start_replicas(*NAMES)
    cluster.require_readiness(*NAMES)

    faults = []
    if cluster.try_latchdb("schema", "apply", cluster.write_file("race.toml", RACE_SCHEMA), at="eu-1")[0]:
        cluster.require_replies(["us-4"], ("TALLY", "wins:ada", "match-1"), "OK")
        cluster.require_replies(["eu-1", *NAMES], ("ATLEAST", "wins:ada", 1), 1)
        if not cluster.execute_command("us-4", "FEED", "race", "payer", "WAIT", 15_000)[1]:
            faults.append("`schema apply` succeeded, and the only finisher has no event after 15 s")
    path = cluster.write_file("move.toml", MOVE_SCHEMA)
    if cluster.try_latchdb("schema", "move", "rounds", "rounds_v2", "--schema", path, "--yes", at="eu-1")[0]:
        [reply] = cluster.wait_for_replies(["us-4"], ("FILL", "rounds_v2:1", 0, "ada"), "OK", timeout_seconds=5)
        if reply != "OK":
            faults.append(f"`schema move` succeeded, and FILL replies {reply}")
    return Verdict(not faults, f"expected a refusal or a working keyspace; {'; '.join(faults) or 'that holds'}")


run_checks(check_home_region)

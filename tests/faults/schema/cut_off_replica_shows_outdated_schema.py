"""`schema show` and `schema rotate` do not succeed with the outdated schema of a replica that is cut off.

Steps: create two periods. Cut off eu-3, and create a third period at eu-1. Run `schema show` at eu-3, and repeat the first rotation there.
CONTROL=1 cuts nothing off.
Promise: docs/cli.md (`show` prints the current schema).
Expected: `schema show` fails or has the third period, and it prints the first in either case. `schema rotate` succeeds only if it does.

Tags: wrong
"""

from fault_steps import IS_CONTROL, partition_network
from harness import Cluster, Verdict, run_checks

TIMEOUT_OPTION = ("--timeout-seconds", 1)


def check_commands(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces.wins]\ntype = "tally"\n')
    path = cluster.write_file("quests.toml", 'keyspaces."quests_{period}".type = "tally(3)"')
    rotation = ("schema", "rotate", path, "--period", "day", "--grace-hours", 48, "--time")
    cluster.run_latchdb(*rotation, "2090-01-01T12:00:00Z", at="eu-3")
    if not IS_CONTROL:
        partition_network(cluster, ["eu-1", "eu-2"], ["eu-3"])
    cluster.run_latchdb(*rotation, "2090-01-02T12:00:00Z", at="eu-1")
    is_shown, text = cluster.try_latchdb("schema", "show", *TIMEOUT_OPTION, at="eu-3")
    is_rotated, _ = cluster.try_latchdb(*rotation, "2090-01-01T12:00:00Z", *TIMEOUT_OPTION, at="eu-3")
    is_current = "quests_2090-01-03" in text
    return Verdict(
        "quests_2090-01-01" in text and is_shown == is_rotated == is_current,
        f"at eu-3, {is_shown=}, {is_rotated=} and {is_current=}, expected equal values",
    )


run_checks(check_commands)

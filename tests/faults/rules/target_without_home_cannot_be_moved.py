"""The wins of a rule continue after the home region of its target is destroyed.

Steps: destroy us, which is the home of the wins. Declare that, and accept the loss. Move the wins, as the runbook says.
Promise: docs/runbook.md#lost-region.
Expected: the move succeeds, and a later result counts in the destination.

Tags: hang, no_control
"""

from fault_steps import declare_destroyed
from harness import US_NAMES, Cluster, Verdict, run_checks
from region_outages import destroy_regions
from rule_season import build_win_schema


def check_move(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=build_win_schema(target_settings='home_region = "us"'))
    destroy_regions(cluster, "us")
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    path = cluster.write_file("moved.toml", 'keyspaces.moved = { type = "tally", derived = true, home_region = "eu" }')
    has_moved, output = cluster.try_latchdb("schema", "move", "wins", "moved", "--schema", path, "--yes", at="eu-1")
    cluster.write_updates("eu-1", ("FILL", "results:1", 0, "ada"))
    return cluster.check_replies(["eu-1"], ("ATLEAST", "moved:ada", 1), 1) if has_moved else Verdict(False, output)


run_checks(check_move)

"""A region can be removed without deleting a sealed keyspace whose home it is.

Steps: seal the keyspace `season`, whose home is us. Follow docs/operations.md#remove-a-region: move the keyspace, and run `remove-region`.
CONTROL=1 does not seal the keyspace.
Promises: O5, and step 1 of that procedure ("move or retire").
Expected: the removal succeeds, whether or not the move does, and the value can still be read.

Tags: promise
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks

SCHEMA = '[keyspaces]\nseason = { type = "max", home_region = "us" }\n'


def check_removal(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_updates("us-1", ("MAX", "season:ada", 3))
    if not IS_CONTROL:
        cluster.run_latchdb("schema", "seal", "season", "--yes", at="eu-1")
    path = cluster.write_file("moved.toml", '[keyspaces]\nseason_v2 = { type = "max", home_region = "eu" }\n')
    arguments = ("schema", "move", "season", "season_v2", "--schema", path, "--yes")
    has_moved, move_output = cluster.try_latchdb(*arguments, at="eu-1")
    has_removed, removal_output = cluster.try_latchdb("replica", "remove-region", "us", "--yes", at="eu-1")
    reply = cluster.execute_command("eu-1", "ATLEAST", "season_v2:ada" if has_moved else "season:ada", 3, "WAIT", 3000)
    return Verdict(
        has_removed and reply == 1, f"move: {move_output}; removal: {removal_output}; ATLEAST replies {reply}"
    )


run_checks(check_removal)

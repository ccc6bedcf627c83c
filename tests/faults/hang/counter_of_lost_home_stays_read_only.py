"""K52: a keyspace with a counter stays read-only after its home region is lost, because it cannot be moved.

Steps: declare region us destroyed, accept the loss, and move a counter keyspace whose home was us to region eu.
Control: the keyspace has the type tally.
Promise: the runbook's steps for a lost region.
Expected: the move succeeds.
Cause: a move copies cells as joins, and the join of a counter column does not commute with later increments.
"""

from harness import US_NAMES, Cluster, Verdict, run_checks
from known_support import IS_CONTROL, declare_destroyed

TYPE = "tally" if IS_CONTROL else "counter"


def format_schema(keyspace: str, home_region: str) -> str:
    return f'[keyspaces]\n{keyspace} = {{ type = "{TYPE}", sealable = true, home_region = "{home_region}" }}\n'


def check_move(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=format_schema("shots", "us"))
    cluster.kill_replicas(*US_NAMES)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    cluster.accept_loss("eu-1")
    schema = cluster.write_file("moved.toml", format_schema("moved", "eu"))
    is_moved, output = cluster.try_latchdb("schema", "move", "shots", "moved", "--schema", schema, "--yes", at="eu-1")
    return Verdict(is_moved, f"schema move prints {output!r}, expected a success")


run_checks(check_move)

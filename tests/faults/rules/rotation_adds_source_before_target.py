"""`schema rotate` gives a shard that has missed a period the target of a rule before its source.

Steps: rotate a file with `results_{period}` and `wins_{period}` while shard 1 is down. Start that shard, and rotate again.
Promise: docs/shards.md.
Expected: the second command succeeds, and the schemas are equal.

Tags: promise, no_control
"""

from harness import Cluster, Verdict, run_checks
from sharded_cluster import start_shards

PERIOD_SCHEMA = """
keyspaces."wins_{period}" = { type = "tally", derived = true }
keyspaces."results_{period}".type = "slots(1)"

[keyspaces."results_{period}".triggers."count_{period}"]
outcome = "decided"
updates = [{ key = "wins_{period}:{value}", event_id = "{name}" }]
"""


def check_rotation(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2)
    (name, witness, _), absent_names = shards.list_names(0), shards.list_names(1)
    options = ("--period", "day", "--grace-hours", 48, "--witness-address", cluster.get_address(witness))
    command = ("schema", "rotate", cluster.write_file("period.toml", PERIOD_SCHEMA), *options)
    cluster.kill_replicas(*absent_names)
    cluster.try_latchdb(*command, at=name)
    cluster.start_replicas(*absent_names)
    cluster.require_readiness(*absent_names)
    has_succeeded, output = cluster.try_latchdb(*command, at=name)
    return Verdict(has_succeeded and cluster.try_latchdb("schema", "show", at=name)[0], output[-300:])


run_checks(check_rotation)

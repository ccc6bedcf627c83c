"""K52: a keyspace with a counter can be moved after its home region is lost, and keeps its totals.

Steps: add 50 to two counters whose home is us, and seal one. Declare region us destroyed, accept the loss, and move the
keyspace to region eu. Add 5 to the open counter, and replace the disk of eu-3.
Control: region us is not lost.
Promise: the runbook's steps for a lost region.
Expected: the move succeeds, and every replica has 55 and a final 50.

Tags: hang
"""

from fault_steps import IS_CONTROL, declare_destroyed, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks

OPTIONS = 'type = "counter", sealable = true, progress_cap = 1000'


def format_schema(keyspace: str, home_region: str) -> str:
    return f'[keyspaces]\n{keyspace} = {{ {OPTIONS}, home_region = "{home_region}" }}\n'


def check_move(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=format_schema("shots", "us"))
    writer = cluster.execute_command("us-1", "WRITER")
    for sequence, key in enumerate(("shots:ada", "shots:bob"), 1):
        retry_update(cluster, "us-1", "INCRBY", key, 50, "DOT", writer, sequence)
    retry_update(cluster, "us-1", "SEAL", "shots:bob")
    cluster.require_replies(EU_NAMES, ("FINAL", "shots:bob"), 50)
    if not IS_CONTROL:
        cluster.kill_replicas(*US_NAMES)
        declare_destroyed(cluster, US_NAMES, at="eu-1")
        cluster.accept_loss("eu-1")
    schema = cluster.write_file("moved.toml", format_schema("moved", "eu"))
    is_moved, output = cluster.try_latchdb("schema", "move", "shots", "moved", "--schema", schema, "--yes", at="eu-1")
    if not is_moved:
        return Verdict(False, f"schema move prints {output!r}, expected a success")
    retry_update(cluster, "eu-1", "INCRBY", "moved:ada", 5, "DOT", cluster.execute_command("eu-1", "WRITER"), 1)
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.start_replicas("eu-3")
    verdict = cluster.check_replies(EU_NAMES, ("PROGRESS", "moved:ada"), 55)
    return cluster.check_replies(EU_NAMES, ("FINAL", "moved:bob"), 50) if verdict.holds else verdict


run_checks(check_move)

"""The catalog still changes after the loss of every spanning member, and `remove-region` cannot cause that loss.

Steps: try to remove the spanning region, and a region with a spanning member. Add a keyspace. Destroy all spanning
members, accept the loss, and add another. CONTROL=1 destroys nothing.
Promise: docs/guarantees.md#only-delayed.
Expected: both removals are rejected, and rounds seal in both keyspaces.

Tags: hang
"""

from fault_steps import IS_CONTROL, declare_destroyed
from harness import Cluster, Verdict, run_checks
from region_outages import list_seal_failures, start_spanning_cluster

SPANNING_NAMES = ["eu-spanning", "us-spanning", "ap-spanning"]


def format_schema(*names: str) -> str:
    return "".join(f'keyspaces.{name} = {{ type = "slots(1)", survives = "failure_group" }}\n' for name in names)


def check_changes(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, schema=format_schema("initial"))
    for region in ("$spanning", "us"):
        has_succeeded, output = cluster.try_latchdb("replica", "remove-region", region, "--yes", at="eu-1")
        if has_succeeded or "spanning member" not in output:
            return Verdict(False, f"remove-region {region} prints {output}")
    cluster.run_latchdb("schema", "apply", cluster.write_file("a.toml", format_schema("initial", "before")), at="eu-1")
    if not IS_CONTROL:
        cluster.kill_replicas(*SPANNING_NAMES)
        cluster.delete_data(*SPANNING_NAMES)
        declare_destroyed(cluster, SPANNING_NAMES, at="eu-1")
        cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    schema_file = cluster.write_file("b.toml", format_schema("initial", "before", "after"))
    has_succeeded, output = cluster.try_latchdb("schema", "apply", schema_file, at="us-1")
    if not has_succeeded:
        return Verdict(False, f"schema apply fails: {output}")
    failures = list_seal_failures(cluster, ["ap-1"], "before:a") + list_seal_failures(cluster, ["eu-2"], "after:a")
    return Verdict(not failures, "; ".join(failures) or "the catalog changes without spanning members")


run_checks(check_changes)

"""Keyspaces, triggers and members can be added while a region is unreachable, and that region learns of them later.

Steps: cut off eu, which has the first member. Add two keyspaces with triggers and a replica at us-1, and use them. Heal.
CONTROL=1 cuts nothing off.
Promise: docs/guarantees.md#only-delayed.
Expected: every addition succeeds. A name that no schema has is rejected for good in us. eu, which cannot know the schema,
neither rejects the new keyspace for good nor accepts an update whose token may cover a new race.

Tags: wrong
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from membership_changes import add_replicas
from region_outages import (
    REGION_SCHEMA,
    cut_off_regions,
    list_seal_failures,
    repeat_update,
    start_spanning_cluster,
)

ADDITIONS = """
[keyspaces.cups]
type = "slots(1)"
triggers.ended = { outcome = "sealed", groups = ["payer"] }
"""
RACE = """
[keyspaces.laps]
type = "max"
triggers.podium = { at_least = 1, first = 3, groups = ["payer"] }
"""


def check_additions(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    if not IS_CONTROL:
        cut_off_regions(cluster, "eu")
    schema_file = cluster.write_file("added.toml", REGION_SCHEMA + RACE + ADDITIONS)
    has_succeeded, output = cluster.try_latchdb("schema", "apply", schema_file, "--backfill", at="us-1")
    if not has_succeeded:
        return Verdict(False, f"schema apply fails: {output}")
    failures = []

    def check_reply(name: str, expected_prefix: str, *command: object) -> None:
        if not str(reply := cluster.execute_command(name, *command)).startswith(expected_prefix):
            failures.append(f"{command} at {name} replies {reply}, expected {expected_prefix}")

    for command in (("FILL", "typo:1", 0, "ada"), ("FINAL", "typo:1")):
        check_reply("us-2", "ERR", *command)
    if not IS_CONTROL:
        check_reply("eu-1", "LAGGING", "FILL", "cups:1", 0, "ada")
        check_reply("eu-1", "LAGGING", "FINAL", "cups:1")
        check_reply("eu-1", "OK", "MAX", "best:ada", 1)
        session, moved_session = cluster.open_session("us-1"), cluster.open_session("eu-1")
        session.execute_command("MAX", "laps:ada", 1)
        moved_session.execute_command("SESSION", session.execute_command("SESSION"))
        if (reply := moved_session.execute_command("MAX", "best:bob", 1)) == "OK":
            failures.append(f"eu-1 replies {reply} to an update whose token covers an unknown catalog version")
    add_replicas(cluster, "us-1", "us", {"us-4": "us-d"})
    cluster.start_replicas("us-4")
    failures += list_seal_failures(cluster, ["us-1", "ap-spanning", "us-4"], "cups:outage")
    cluster.run_action("heal")
    failures += list_seal_failures(cluster, ["eu-1", "eu-spanning"], "cups:healed")
    if (reply := repeat_update(cluster, "eu-1", ("MAX", "laps:bob", 1))) != "OK":
        failures.append(f"a finisher gets {reply} after the heal")
    return Verdict(not failures, "; ".join(failures) or "the catalog changes without eu")


run_checks(check_additions)

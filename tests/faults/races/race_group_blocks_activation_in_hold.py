"""During the hold after a restore, the new group of a race does not block the activation of other groups.

Steps: restore a backup, and replay one finisher of a race. Add a group to that race with `--no-backfill`.
Then add a threshold trigger with the group `mailer` to another keyspace, and fire one of its keys.
Promises: F1, F9, and docs/guarantees.md#groups-without-backfill.
Expected: `mailer` receives that event before `accept-loss`.
With CONTROL=1, the race gets no new group.

Tags: hang
"""

import os

from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
[keyspaces.wins]
type = "tally"
triggers.race = {{ at_least = 1, first = 5, groups = {groups} }}

[keyspaces.kills]
type = "tally"
"""
TRIGGER = 'triggers.badge = { at_least = 1, groups = ["mailer"] }\n'


def check_activation(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA.format(groups=["payer"]))
    cluster.run_latchdb("backup", "backup", at="eu-1")
    cluster.restore_backup("backup", *EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    cluster.require_replies(["eu-1"], ("TALLY", "wins:ada", "match-1"), "OK")
    schema = SCHEMA.format(groups=["payer"] if IS_CONTROL else ["payer", "auditor"])
    for text in (schema, schema + TRIGGER):
        schema_path = cluster.write_file("new.toml", text)
        options = ("--no-backfill", "--earlier-updates-replayed", "--timeout-seconds", 5)
        cluster.try_latchdb("schema", "apply", schema_path, *options, at="eu-1")
    cluster.require_replies(["eu-1"], ("TALLY", "kills:ada", "match-1"), "OK")
    command = ("FEED", "badge", "mailer")
    wait_until(lambda: isinstance(cluster.execute_command("eu-1", *command), list), 15)
    page = cluster.execute_command("eu-1", *command)
    return Verdict(isinstance(page, list) and len(page[1]) == 1, f"expected the event of kills:ada, got {page}")


run_checks(check_activation)

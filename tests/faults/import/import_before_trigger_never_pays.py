"""K15: `import --acknowledge-events` pays a key that several rows lift over the threshold, and no key that they fire alone.

Steps: the prize needs 3 badges. The old system has 3 for bob, who is paid, and 2 for ada. The application has added a
third for ada in latchdb. Import with `--acknowledge-events`. If that is refused, do what its error says: import into a
keyspace without the trigger, and add it with `schema apply --no-backfill`.
Control: the application adds ada's badge after the trigger is added.
Promise: F1, O20, and the table in docs/import-export.md#move-counters-off-redis ("98, 2: fires during the import").
Expected: the feed has an event for ada, and none for bob.

Tags: loss
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, run_checks

TRIGGER = 'triggers.{keyspace}_prize = {{ at_least = 3, groups = ["payer"] }}\n'
SCHEMA = f'[keyspaces.direct]\ntype = "set"\n{TRIGGER.format(keyspace="direct")}[keyspaces.staged]\ntype = "set"\n'
ROWS = "key,member\nada,a\nada,b\nbob,a\nbob,b\nbob,c\n"


def check_prizes(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_file("badges.csv", ROWS)
    if not IS_CONTROL:
        for keyspace in ("direct", "staged"):
            cluster.require_replies(["eu-1"], ("SADD", f"{keyspace}:ada", "c"), 0)
    keyspace = "direct"
    if not cluster.try_latchdb("import", "badges.csv", "--keyspace", keyspace, "--acknowledge-events", at="eu-1")[0]:
        keyspace = "staged"
        cluster.run_latchdb("import", "badges.csv", "--keyspace", keyspace, at="eu-1")
        schema_file = cluster.write_file("trigger.toml", SCHEMA + TRIGGER.format(keyspace=keyspace))
        cluster.run_latchdb("schema", "apply", schema_file, "--no-backfill", at="eu-1")
    cluster.require_replies(["eu-1"], ("SADD", f"{keyspace}:ada", "c"), 0)
    cluster.require_replies(["eu-1"], ("ATLEAST", f"{keyspace}:ada", 3), 1)
    keys = [event[0] for event in read_events(cluster, "eu-1", f"{keyspace}_prize", "payer", wait_ms=5000)]
    return Verdict(keys == [f"{keyspace}:ada"], f"the feed has {keys}, expected only {keyspace}:ada")


run_checks(check_prizes)

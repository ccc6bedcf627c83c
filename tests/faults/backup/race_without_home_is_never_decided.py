"""A restored cluster refuses or decides a new race of a sealed keyspace whose home region it lacks.

Steps: raise `laps:ada`, whose home is us, seal the keyspace, and take a backup. Restore it on eu alone, and run `accept-loss`. Add a race
to `laps` with `--backfill`.
CONTROL=1 restores on eu and us.
Promises: Q18, and docs/backup.md#restore (the topology needs no home region of a sealed keyspace).
Expected: the restore or the `schema apply` is refused, or the feed delivers `laps:ada`.

Tags: hang
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, run_checks, wait_until
from known_defaults_support import start_restored_cluster

SCHEMA = '[keyspaces.laps]\ntype = "max"\nhome_region = "us"\n'
RACE = 'triggers.race = { at_least = 1, first = 2, groups = ["payer"] }\n'


def check_race(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_updates("us-1", ("MAX", "laps:ada", 1))
    cluster.run_latchdb("schema", "seal", "laps", "--yes", at="eu-1")
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    try:
        start_restored_cluster(cluster, "daily.backup", "--regions", "eu,us" if IS_CONTROL else "eu")
    except RuntimeError as error:
        if "home" not in str(error):
            raise
        return Verdict(True, "the restore is refused")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    schema_path = cluster.write_file("race.toml", SCHEMA + RACE)
    has_applied, output = cluster.try_latchdb("schema", "apply", schema_path, "--backfill", at="eu-1")
    if not has_applied:
        return Verdict("home_region" in output, f"schema apply prints: {output}")

    def has_winner() -> bool:
        events = read_events(cluster, "eu-1", "race", "payer")
        return isinstance(events, list) and [event[0] for event in events] == ["laps:ada"]

    is_decided = wait_until(has_winner, 15)
    return Verdict(
        is_decided, f"schema apply succeeds, and FEED replies {read_events(cluster, 'eu-1', 'race', 'payer')}"
    )


run_checks(check_race)

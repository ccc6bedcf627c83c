"""The steps after a restore deliver no event that a group without backfill has skipped because of an earlier `schema seal`.

Steps: fill a round with `requires_seal`, and take a backup. Seal the keyspace, and add an `outcome` trigger with `--no-backfill`. Restore the
backup, and follow docs/backup.md#restore: run `accept-loss`, and repeat both commands in step 7.
CONTROL=1 also sends `SEAL` for the round before `accept-loss`.
Promises: O15, and docs/guarantees.md#groups-without-backfill.
Expected: an earlier `schema apply` is refused and names `schema seal`. The group receives no event, as in the lost cluster.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks
from known_defaults_support import start_restored_cluster

SCHEMA = '[keyspaces.rounds]\ntype = "slots(1)"\nrequires_seal = true\n'
TRIGGER = 'triggers.done = { outcome = "sealed", groups = ["payer"] }\n'
SEAL = ("schema", "seal", "rounds", "--yes")
APPLY = ("schema", "apply", "trigger.toml", "--no-backfill")


def check_skipped_event(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_file("trigger.toml", SCHEMA + TRIGGER)
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"))
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    cluster.run_latchdb(*SEAL, at="eu-1")
    cluster.run_latchdb(*APPLY, at="eu-1")
    require_equal(read_events(cluster, "eu-1", "done", "payer", 1000), [], "events in the original cluster")

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    if IS_CONTROL:
        cluster.write_updates("eu-1", ("SEAL", "rounds:1"))
    has_applied, output = cluster.try_latchdb(*APPLY, at="eu-1")
    if has_applied or "schema seal" not in output:
        return Verdict(False, f"before accept-loss, schema apply prints: {output}")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    cluster.run_latchdb(*SEAL, at="eu-1")
    cluster.run_latchdb(*APPLY, at="eu-1")
    events = read_events(cluster, "eu-1", "done", "payer", 3000)
    return Verdict(events == [], f"the restored cluster delivers {events}, expected no event")


run_checks(check_skipped_event)

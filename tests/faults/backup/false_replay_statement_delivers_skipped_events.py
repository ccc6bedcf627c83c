"""A group without backfill gets no skipped event, also if the operator adds it before the `schema seal` that had preceded it.

Steps: fill a round with `requires_seal`, and take a backup. Seal the keyspace, and add an `outcome` trigger with `--no-backfill`. Restore the
backup. Contrary to docs/backup.md#restore, add the group with `--earlier-updates-replayed` before `accept-loss` and the seal.
With CONTROL=1, the lost cluster also has the group first. The restored cluster gets the same input in both cases, so this is a limit.
Promises: O15, and docs/guarantees.md#groups-without-backfill.
Expected: the group receives the same events as in the lost cluster.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, run_checks
from known_defaults_support import start_restored_cluster

SCHEMA = '[keyspaces.rounds]\ntype = "slots(1)"\nrequires_seal = true\n'
TRIGGER = 'triggers.done = { outcome = "sealed", groups = ["payer"] }\n'
SEAL = ("schema", "seal", "rounds", "--yes")
APPLY = ("schema", "apply", "trigger.toml", "--no-backfill")


def check_events(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_file("trigger.toml", SCHEMA + TRIGGER)
    cluster.write_updates("eu-1", ("FILL", "rounds:1", 0, "ada"))
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    for command in (APPLY, SEAL) if IS_CONTROL else (SEAL, APPLY):
        cluster.run_latchdb(*command, at="eu-1")
    expected = read_events(cluster, "eu-1", "done", "payer", 1000)

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    cluster.run_latchdb(*APPLY, "--earlier-updates-replayed", at="eu-1")
    cluster.accept_loss("eu-1")
    cluster.run_latchdb(*SEAL, at="eu-1")
    events = read_events(cluster, "eu-1", "done", "payer", 3000)
    return Verdict(events == expected, f"the restored cluster delivers {events}, expected {expected}")


run_checks(check_events)

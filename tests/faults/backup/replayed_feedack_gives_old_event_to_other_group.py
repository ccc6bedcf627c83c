"""A group without backfill gets no old race event when a replayed `FEEDACK` of a later group changes the winners.

Steps: after a backup, `paid` and `late` reach the threshold. Add a race with one position and the group `mailer` with `--no-backfill`,
and then the group `payer` with `--backfill`, which receives the winner. Restore the backup, and follow docs/backup.md#restore: replay
the updates in the opposite order, repeat both commands, send the `FEEDACK` of `payer`, and run `accept-loss`.
CONTROL=1 gives the race two positions, so that both keys have a claim when `mailer` is activated.
Promises: docs/guarantees.md#groups-without-backfill (no event of a key whose updates all came before the group).
Expected: `mailer` receives no event, as in the lost cluster.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks
from known_defaults_support import start_restored_cluster

SCHEMA = '[keyspaces.wins]\ntype = "tally"\n'
TRIGGER = f'triggers.race = {{ at_least = 1, first = {2 if IS_CONTROL else 1}, groups = ["mailer"] }}\n'
FINISHERS = [("TALLY", f"wins:{player}", "match-1") for player in ("paid", "late")]


def add_groups(cluster: Cluster, *options: str) -> None:
    cluster.run_latchdb("schema", "apply", "mailer.toml", "--no-backfill", *options, at="eu-1")
    cluster.run_latchdb("schema", "apply", "payer.toml", "--backfill", at="eu-1")


def check_feed(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_file("mailer.toml", SCHEMA + TRIGGER)
    cluster.write_file("payer.toml", SCHEMA + TRIGGER.replace('"mailer"', '"mailer", "payer"'))
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    for finisher in FINISHERS:
        cluster.write_updates("eu-1", finisher)
    add_groups(cluster)
    paid_keys = [event[0] for event in read_events(cluster, "eu-1", "race", "payer", 3000)]
    require_equal(paid_keys[:1], ["wins:paid"], "the first winner")
    require_equal(read_events(cluster, "eu-1", "race", "mailer"), [], "events of mailer before the restore")

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    for finisher in FINISHERS[::-1]:
        cluster.write_updates("eu-1", finisher)
    add_groups(cluster, "--earlier-updates-replayed")
    cluster.require_replies(["eu-1"], ("FEEDACK", "race", "payer", *paid_keys), "OK")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    events = read_events(cluster, "eu-1", "race", "mailer", 3000)
    return Verdict(events == [], f"mailer receives {events}, expected no event")


run_checks(check_feed)

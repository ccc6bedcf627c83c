"""A group without backfill that is added to a race again after a restore skips the old winners that are sealed and cold.

Steps: after a backup, three players win a race, their keys are sealed, and the group `old_payer` acknowledges them. Add the group
`payer` with `--no-backfill`, which receives none of them. Restore the backup, and follow docs/backup.md#restore: replay the updates and the
`FEEDACK`, repeat the command with `--earlier-updates-replayed` once the keys are cold, and run `accept-loss`.
CONTROL=1 evicts no key in the restored cluster.
Promises: docs/guarantees.md#groups-without-backfill (no event of a key whose updates all came before the group), and
docs/operations.md#cold-data (no answer depends on eviction).
Expected: the feed of the restored cluster is empty, like that of the lost one.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster

SCHEMA = '[keyspaces.wins]\ntype = "tally"\nsealable = true\n'
TRIGGER = 'triggers.race = { at_least = 50, first = 10, groups = ["old_payer"] }\n'
APPLY = ("schema", "apply", "race.toml", "--no-backfill")
EVICTION_OPTIONS = () if IS_CONTROL else ("--set", "settings.eviction_threshold_bytes=1")
KEYS = ("wins:ada", "wins:bob", "wins:eve")


def have_cold_keys(cluster: Cluster) -> bool:
    return all(cluster.get_status(name)["cold_key_count"] >= len(KEYS) for name in EU_NAMES)


def send_winners(cluster: Cluster) -> None:
    for key in KEYS:
        cluster.write_updates("eu-1", *build_tallies(key, 50), ("SEAL", key))
    cluster.require_replies(["eu-1"], ("FEEDACK", "race", "old_payer", *KEYS), "OK")


def check_feed(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA + TRIGGER)
    cluster.write_file("race.toml", SCHEMA + TRIGGER.replace('"old_payer"', '"old_payer", "payer"'))
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    send_winners(cluster)
    cluster.run_latchdb(*APPLY, at="eu-1")
    require_equal(read_events(cluster, "eu-1", "race", "payer", 1000), [], "events before the restore")

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu", *EVICTION_OPTIONS)
    send_winners(cluster)
    require_equal(IS_CONTROL or wait_until(lambda: have_cold_keys(cluster), 20), True, "cold keys")
    cluster.run_latchdb(*APPLY, "--earlier-updates-replayed", at="eu-1")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    events = read_events(cluster, "eu-1", "race", "payer", 3000)
    return Verdict(events == [], f"the restored cluster delivers {events}, expected no event")


run_checks(check_feed)

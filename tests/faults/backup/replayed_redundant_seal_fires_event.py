"""The replay of a `SEAL` that followed `schema seal` fires no event that the lost cluster did not have.

Steps: after a backup, run `schema seal`. A late `SEAL` of an unwritten key fires nothing. Restore the backup, and follow
docs/backup.md#restore: send that `SEAL` again in step 4 unless it was refused, run `accept-loss`, and repeat `schema seal` in step 7.
CONTROL=1 omits the `SEAL` from the replay.
Promises: docs/backup.md#restore (the steps reproduce the events of the lost cluster).
Expected: the feed of the restored cluster is empty, like that of the lost one.

Tags: promise
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks
from known_defaults_support import start_restored_cluster
from resp import Error

SCHEMA = """
[keyspaces.board]
type = "map(max)"
sealable = true
triggers.ended = { outcome = "sealed", groups = ["payer"] }
"""
SEAL_KEYSPACE = ("schema", "seal", "board", "--yes")


def check_feed(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    cluster.run_latchdb(*SEAL_KEYSPACE, at="eu-1")
    reply = cluster.execute_command("eu-1", "SEAL", "board:unplayed")
    require_equal(reply in ("OK", Error("SEALED")), True, f"a permanent reply to the late SEAL, which got {reply}")
    require_equal(read_events(cluster, "eu-1", "ended", "payer", 1000), [], "events before the restore")

    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    if reply == "OK" and not IS_CONTROL:
        cluster.write_updates("eu-1", ("SEAL", "board:unplayed"))
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    cluster.run_latchdb(*SEAL_KEYSPACE, at="eu-1")
    events = read_events(cluster, "eu-1", "ended", "payer", 2000)
    return Verdict(events == [], f"the restored cluster delivers {events}, expected no event")


run_checks(check_feed)

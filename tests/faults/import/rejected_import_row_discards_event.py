"""`import --acknowledge-events` keeps the events of keys whose rows it rejects.

Steps: in latchdb, bob wins `rounds:7`, whose `sealed` event is still unacknowledged. Import a file in which ada has won
`rounds:7`. The row is rejected with SEALED. Also import a round of a keyspace with the home region eu at a replica in us,
which rejects the row with ERR. The application then plays that round.
Promises: F2, O25, Q2 (a rejected update has no effect). Expected: both feeds have their event.
With CONTROL=1 the first import uses --deliver-events, and is rejected too. The second is omitted.

Tags: loss
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks

OPTION = "--deliver-events" if os.environ.get("CONTROL") == "1" else "--acknowledge-events"
SCHEMA = """
[keyspaces.rounds]
type = "slots(1)"
triggers.rounds = { outcome = "sealed", groups = ["payer"] }
[keyspaces.home]
type = "slots(1)"
home_region = "eu"
triggers.home = { outcome = "sealed", groups = ["payer"] }
"""


def list_event_keys(cluster: Cluster, trigger: str) -> list[str]:
    page = cluster.execute_command("eu-1", "FEED", trigger, "payer", "WAIT", 5000)
    require_equal(isinstance(page, list), True, f"a page of FEED {trigger}, not {page}")
    return [event[0] for event in page[1]]


def import_rejected_row(cluster: Cluster, key: str, name: str) -> None:
    path = cluster.write_file("rows.csv", f"key,index,value\n{key},0,ada\n")
    has_succeeded, output = cluster.try_latchdb("import", path, OPTION, at=name)
    require_equal((has_succeeded, "line 2: " in output), (False, True), f"the rejection of {key} in {output!r}")


def check_events(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.require_replies(["eu-1"], ("FILL", "rounds:7", 0, "bob"), "OK")
    cluster.require_replies(list(cluster.replicas), ("FINAL", "rounds:7"), ["bob"])
    require_equal(list_event_keys(cluster, "rounds"), ["rounds:7"], "events before the import")
    import_rejected_row(cluster, "rounds:7", "eu-1")
    if OPTION == "--acknowledge-events":
        import_rejected_row(cluster, "home:8", "us-1")
    cluster.require_replies(["us-1"], ("FILL", "home:8", 0, "bob"), "OK")
    cluster.require_replies(list(cluster.replicas), ("FINAL", "home:8"), ["bob"])
    keys = [list_event_keys(cluster, trigger) for trigger in ("rounds", "home")]
    expected = [["rounds:7"], ["home:8"]]
    return Verdict(keys == expected, f"after imports that wrote no row, the feeds have {keys}, expected {expected}")


run_checks(check_events)

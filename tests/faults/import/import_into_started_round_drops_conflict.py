"""Two values for one slot of a file make a conflict, also if the cluster already has one of them.

Steps: import a file with the result `ada` of a round's match 1. Later, import the grown file, which also has a second report
of match 1, `bob`, then the result of match 0, and then 5,000 rows of other rounds. The round is open until then.
Promises: O18 (two values of a slot become a conflict), B8.
Expected: the second import succeeds, the round is final in conflict, and its trigger for clean rounds does not fire.
With CONTROL=1, only the grown file is imported.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error

SCHEMA = """
[keyspaces.rounds]
type = "slots(2)"
triggers.round_sealed = { outcome = "sealed", groups = ["payer"] }
"""
FIRST_FILE = "key,index,value\nrounds:1,1,ada\n"
OTHER_ROWS = "".join(f"rounds:other-{number},0,eve\n" for number in range(5000))
GROWN_FILE = FIRST_FILE + "rounds:1,1,bob\nrounds:1,0,eve\n" + OTHER_ROWS


def check_conflict(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    if not IS_CONTROL:
        cluster.run_latchdb("import", cluster.write_file("first.csv", FIRST_FILE), "--deliver-events", at="eu-1")
    require_equal(cluster.execute_command("eu-1", "FINAL", "rounds:1", "WAIT", 500), None, "FINAL before the import")
    path = cluster.write_file("grown.csv", GROWN_FILE)
    has_succeeded, output = cluster.try_latchdb("import", path, "--deliver-events", at="eu-1")
    value = cluster.execute_command("eu-1", "FINAL", "rounds:1", "WAIT", 10_000)
    keys = [event[0] for event in read_events(cluster, "eu-1", "round_sealed", "payer", wait_ms=1000)]
    return Verdict(
        has_succeeded and isinstance(value, Error) and value.code == "CONFLICT" and not keys,
        f"FINAL replies {value!r}, expected CONFLICT; round_sealed has fired for {keys}; the import printed: {output}",
    )


run_checks(check_conflict)

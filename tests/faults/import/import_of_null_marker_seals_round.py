r"""`import` does not seal a round with the marker that a SQL database writes for a missing result.

Steps: import a table of matches whose second match is unplayed. Its winner is an unquoted `\N`, as in the CSV and TSV of
ClickHouse, MySQL's `INTO OUTFILE` and the text format of PostgreSQL's `COPY`. Then send the real result.
CONTROL=1 has an empty cell instead.
Promise: B14, O18.
Expected: the import fails or leaves the slot empty, so the real result is accepted and the round is final with it.

Tags: wrong
"""

from harness import Cluster, Verdict, run_checks
from mock_environment import IS_CONTROL


def check_null_marker(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces.rounds]\ntype = "slots(2)"')
    missing_cell = "" if IS_CONTROL else r"\N"
    path = cluster.write_file(
        "matches.csv", f'"key","index","value"\n"rounds:1",0,"ada"\n"rounds:1",1,{missing_cell}\n'
    )
    has_succeeded, _ = cluster.try_latchdb("import", path, at="eu-1")
    early_value = cluster.execute_command("eu-2", "FINAL", "rounds:1", "WAIT", 2000)
    cluster.write_updates("eu-2", ("FILL", "rounds:1", 0, "ada"))
    fill_reply = cluster.execute_command("eu-2", "FILL", "rounds:1", 1, "bob")
    final_value = cluster.execute_command("eu-3", "FINAL", "rounds:1", "WAIT", 4000)
    return Verdict(
        final_value == ["ada", "bob"],
        f"import succeeded: {has_succeeded}; FINAL before the second match is {early_value}, its FILL gets "
        f"{fill_reply!r}, and FINAL is {final_value}, expected ['ada', 'bob']",
    )


run_checks(check_null_marker)

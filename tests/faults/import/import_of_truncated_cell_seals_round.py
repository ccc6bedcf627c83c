"""`latchdb import` does not take a cell at which a CSV file was truncated for a complete value.

Steps: import a file whose last row, which fills the last slot of a round, was cut from `bobby` to `bob`.
With CONTROL=1, the file is complete.
Promises: O18 (`import` validates every row before writing), and G5 for the round.
Expected: the import fails and writes nothing, or the final value has `bobby`.

Tags: wrong
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks

TEXT = "key,index,value\nrounds:1,0,ada\nrounds:1,1,bobby\n"


def check_truncated_cell(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='keyspaces.rounds.type = "slots(2)"')
    path = cluster.write_file("rows.csv", TEXT if IS_CONTROL else TEXT.removesuffix("by\n"))
    is_imported, output = cluster.try_latchdb("import", path, at="eu-1")
    if is_imported:
        return cluster.check_replies(["eu-1"], ("FINAL", "rounds:1"), ["ada", "bobby"])
    indexes = cluster.execute_command("eu-1", "FILLED", "rounds:1")
    return Verdict(not IS_CONTROL and indexes == [], f"the import fails with {output!r}, and has filled {indexes}")


run_checks(check_truncated_cell)

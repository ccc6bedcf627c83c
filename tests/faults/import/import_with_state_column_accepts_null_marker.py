r"""`import` recognizes the marker of a missing result also in a table that has its own column `state`.

Steps: import a table of matches with `--ignore state`. The unplayed match has the state `open` and the winner `\N`.
CONTROL=1 calls that state `scheduled`.
Promise: B14, O18.
Expected: the import fails or leaves the slot empty, so the round is pending.

Tags: wrong
"""

from harness import Cluster, Verdict, run_checks
from mock_environment import IS_CONTROL


def check_null_marker(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces.rounds]\ntype = "slots(2)"')
    state = "scheduled" if IS_CONTROL else "open"
    path = cluster.write_file("matches.csv", f"key,index,value,state\n1,0,ada,played\n1,1,\\N,{state}\n")
    _, output = cluster.try_latchdb("import", path, "--keyspace", "rounds", "--ignore", "state", at="eu-1")
    value = cluster.execute_command("eu-2", "FINAL", "rounds:1", "WAIT", 2000)
    return Verdict(value is None, f"FINAL is {value}, expected None; the import printed {output!r}")


run_checks(check_null_marker)

"""A truncated CSV file closes no round whose complete file has a conflict.

Steps: a table of match reports has two winners for the last match, and a last column that the import skips. Import a copy that ends
inside that column, before the second report. Then import the complete file. CONTROL=1 imports only the complete file.
Promise: B8, O18.
Expected: the first import is refused, or the second repairs the key, so the round ends in a conflict.

Tags: wrong
"""

from harness import Cluster, Verdict, run_checks
from mock_environment import IS_CONTROL
from resp import Error

TABLE = """key,index,value,reported_at
rounds:1,0,ada,2027-01-05T18:00:00Z
rounds:1,1,bob,2027-01-05T18:30:00Z
rounds:1,1,eve,2027-01-05T18:31:00Z
"""


def check_truncation(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='[keyspaces.rounds]\ntype = "slots(2)"')
    for text in [TABLE] if IS_CONTROL else [TABLE[: TABLE.index("T18:30")], TABLE]:
        cluster.try_latchdb("import", cluster.write_file("matches.csv", text), "--ignore", "reported_at", at="eu-1")
        value = cluster.execute_command("eu-2", "FINAL", "rounds:1", "WAIT", 2000)
    return Verdict(value == Error("CONFLICT"), f"FINAL is {value!r} after the complete file, expected CONFLICT")


run_checks(check_truncation)

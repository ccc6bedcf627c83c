"""An import whose file has two values for a slot ends the round in conflict, however often one of them is repeated.

Steps: import a round of one slot. The file has one value of 60,000 bytes 40 times, and then another value.
Promise: O18 and docs/import-export.md#import ("ends in a conflict if the file has two values for one of its slots"), B8.
Expected: `FINAL` replies `CONFLICT`.
CONTROL=1: the first value is repeated 30 times, which is below `MAX_REQUEST_ROW_BYTES`.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error

REPETITION_COUNT = 30 if os.environ.get("CONTROL") == "1" else 40
VALUE = "a" * 60_000


def check_conflict(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    rows = f"rounds:1,0,{VALUE}\n" * REPETITION_COUNT
    path = cluster.write_file("rounds.csv", f"key,index,value\n{rows}rounds:1,0,bob\n")
    _, output = cluster.try_latchdb("import", path, at="eu-1")
    value = cluster.execute_command("eu-1", "FINAL", "rounds:1", "WAIT", 20_000)
    require_equal(value is None, False, f"a pending round after the import ({output[-200:]})")
    summary = f"FINAL replies {value!r:.20}, expected CONFLICT; the import printed {output[-200:]!r}"
    return Verdict(value == Error("CONFLICT"), summary)


run_checks(check_conflict)

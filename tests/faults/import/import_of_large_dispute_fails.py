"""An import succeeds if the rows of a disputed slot are just below `MAX_REQUEST_ROW_BYTES` and follow other rows.

Steps: import eight ordinary results of 60,000 bytes, and a round whose slot 1 has 30 values of that size.
Promise: O18 (`import` turns the values of a slot into a conflict).
Expected: the import succeeds, and `CONFLICTS` lists the values.
CONTROL=1: the slot has 40 values, so it counts as oversized.

Tags: hang
"""

import os

from harness import Cluster, Verdict, run_checks

VALUE_COUNT = 40 if os.environ.get("CONTROL") == "1" else 30
VALUE_BYTES = 60_000


def check_import(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema='[keyspaces]\nrounds = { type = "slots(2)" }\n')
    other_rows = "".join(f"rounds:other-{index},0,{'v' * VALUE_BYTES}\n" for index in range(8))
    rows = "".join(f"rounds:1,1,{str(index).rjust(VALUE_BYTES, 'v')}\n" for index in range(VALUE_COUNT))
    path = cluster.write_file("rounds.csv", f"key,index,value\n{other_rows}rounds:1,0,ada\n{rows}")
    has_succeeded, output = cluster.try_latchdb("import", path, at="eu-1")
    if not has_succeeded:
        return Verdict(False, f"expected the import to succeed, got {output[-300:]!r}")
    ((_, values),) = cluster.execute_command("eu-1", "CONFLICTS", "rounds:1", "WAIT", 20_000)
    return Verdict(len(values) == VALUE_COUNT, f"slot 1 has {len(values)} values, expected {VALUE_COUNT}")


run_checks(check_import)

"""An import succeeds although the rows of one disputed slot exceed a request.

Steps: import a round of two slots. The file has one value for slot 0, and then 100 values of 60,000 bytes for slot 1.
Promise: O18 (`import` turns the values of a slot into a conflict).
Expected: the import succeeds, and `CONFLICTS` lists the 100 values.
CONTROL=1: the values have 600 bytes.

Tags: hang
"""

import os

from harness import Cluster, Verdict, run_checks

VALUE_COUNT = 100
VALUE_BYTES = 600 if os.environ.get("CONTROL") == "1" else 60_000


def check_import(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema='[keyspaces]\nrounds = { type = "slots(2)" }\n')
    rows = "".join(f"rounds:1,1,{str(index).rjust(VALUE_BYTES, 'v')}\n" for index in range(VALUE_COUNT))
    path = cluster.write_file("rounds.csv", f"key,index,value\nrounds:1,0,ada\n{rows}")
    has_succeeded, output = cluster.try_latchdb("import", path, at="eu-1")
    if not has_succeeded:
        return Verdict(False, f"expected the import to succeed, got {output[-300:]!r}")
    ((_, values),) = cluster.execute_command("eu-1", "CONFLICTS", "rounds:1", "WAIT", 20_000)
    return Verdict(len(values) == VALUE_COUNT, f"slot 1 has {len(values)} values, expected {VALUE_COUNT}")


run_checks(check_import)

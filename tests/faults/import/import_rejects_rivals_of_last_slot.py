"""An import closes a round in the middle of a disputed slot of 1 to 2 MiB, and its other values get SEALED for good.

Steps: import 20 values of 60,000 bytes for the only slot of a round. With CONTROL=1, there are 17, which is below 1 MiB.
Promise: docs/import-export.md (a round of an import ends in a conflict with the file's values), and Q14.
Expected: the import succeeds, and CONFLICTS lists every value, as in release 0.2.0.

Tags: promise
"""

import os

from harness import Cluster, Verdict, run_checks

VALUE_COUNT = 17 if os.environ.get("CONTROL") == "1" else 20
VALUE_BYTES = 60_000


def check_import(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema='[keyspaces]\nrounds = { type = "slots(1)" }\n')
    rows = "".join(f"rounds:1,0,{str(index).rjust(VALUE_BYTES, 'v')}\n" for index in range(VALUE_COUNT))
    path = cluster.write_file("rounds.csv", f"key,index,value\n{rows}")
    has_succeeded, output = cluster.try_latchdb("import", path, at="eu-1")
    ((_, values),) = cluster.execute_command("eu-1", "CONFLICTS", "rounds:1", "WAIT", 20_000)
    summary = f"slot 0 has {len(values)} values, expected {VALUE_COUNT}; the import printed {output.splitlines()[-1]!r}"
    return Verdict(has_succeeded and len(values) == VALUE_COUNT, summary)


run_checks(check_import)

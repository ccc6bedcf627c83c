"""A foreign `state` column does not disable the checks of `import` for padding and missing values.

Steps: import a slot value with a leading space from another system's CSV file, whose unused column `state` has the
value "NY". Then fill the slot with the same value without the space. Also import a row that lacks its score.
With CONTROL=1 the column is called `country`.
Promise: O18 (every row is validated before writing).
Expected: both imports are refused, as for any file that is no export.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, run_checks

COLUMN = "country" if os.environ.get("CONTROL") == "1" else "state"
SCHEMA = '[keyspaces]\nrounds = { type = "slots(1)", requires_seal = true }\nbest = { type = "max", sealable = true }\n'


def check_import(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    path = cluster.write_file("rounds.csv", f"key,index,value,{COLUMN}\nrounds:1,0, ada,NY\n")
    is_padding_accepted, _ = cluster.try_latchdb("import", path, "--ignore-others", at="eu-1")
    connection = cluster.open_session("eu-1")
    connection.execute_pipeline([("FILL", "rounds:1", 0, "ada"), ("SEAL", "rounds:1")])
    final_value = connection.execute_command("FINAL", "rounds:1", "WAIT", 20_000)
    path = cluster.write_file("best.csv", f"key,value,{COLUMN}\nbest:ada,7,NY\nbest:bob,,NY\n")
    is_empty_row_accepted, output = cluster.try_latchdb("import", path, "--ignore-others", at="eu-1")
    summary = f"{is_padding_accepted=}, FINAL is {final_value}, {is_empty_row_accepted=} ({output}), expected refusals"
    return Verdict(not is_padding_accepted and not is_empty_row_accepted, summary)


run_checks(check_import)

"""`import --ignore state` removes no apostrophe from a file that is no export.

Steps: import the member `'-ada` from another system's CSV file, whose ignored column `state` has the value "NY".
Promise: O18, and docs/import-export.md#export ("rejects such a cell in any other file").
Expected: the import fails, or the set has the member as written. With CONTROL=1 the column is called `country`.

Tags: wrong
"""

import os

from harness import Cluster, Verdict, run_checks

COLUMN = "country" if os.environ.get("CONTROL") == "1" else "state"


def check_import(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    path = cluster.write_file("rows.csv", f"key,member,{COLUMN}\nbadges:team,'-ada,NY\n")
    has_succeeded, output = cluster.try_latchdb("import", path, "--ignore", COLUMN, at="eu-1")
    if not has_succeeded:
        return Verdict("apostrophe" in output, f"the import is refused: {output}")
    rows = cluster.run_latchdb("export", at="eu-1")
    return Verdict('"member":"\'-ada"' in rows, f"expected the member '-ada, got {rows}")


run_checks(check_import)

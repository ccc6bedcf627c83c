"""`import` accepts a complete CSV file whose last row has no line end, which RFC 4180 allows.

Steps: import a file in the form that Google Sheets writes, with CRLF between rows and none after the last. Its last column
is ignored, so no imported cell can be truncated. CONTROL=1 appends the line end.
Promise: none. docs/import-export.md requires the line end, and 0.2.0 did not.
Expected: the import succeeds.

Tags: promise
"""

from harness import Cluster, Verdict, run_checks
from mock_environment import IS_CONTROL


def check_last_row(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    rows = ["key,value,note", "best:ada,120,checked", "best:bob,95,checked", *([""] if IS_CONTROL else [])]
    path = cluster.write_file("scores.csv", "\r\n".join(rows))
    return Verdict(*cluster.try_latchdb("import", path, "--ignore", "note", at="eu-1"))


run_checks(check_last_row)

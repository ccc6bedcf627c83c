"""K14: a CSV export without its `state` column is refused for a tally.

Steps: write 50 wins, export them as CSV, and drop the column `state`. Import the file into a new tally keyspace with
`--event-id`. Redeliver the 50 matches there.
Control: the column is kept.
Promise: O19, B5.
Expected: the import is refused, or the 100-win threshold is not met.

Tags: wrong
"""

import csv

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, build_tallies, run_checks

SCHEMA = '[keyspaces]\nwins = { type = "tally(100)" }\ncopy = { type = "tally(100)" }\n'


def check_import(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 50))
    cluster.run_latchdb("export", "--keyspace", "wins", "--format", "csv", "--output-file", "export.csv", at="eu-1")
    reader = csv.DictReader((cluster.directory / "export.csv").read_text().replace("wins:", "copy:").splitlines())
    columns = [column for column in reader.fieldnames or [] if IS_CONTROL or column != "state"]
    with (cluster.directory / "import.csv").open("w", newline="") as file:
        writer = csv.DictWriter(file, columns, extrasaction="ignore")
        writer.writeheader()
        writer.writerows(reader)
    is_imported, output = cluster.try_latchdb("import", "import.csv", "--event-id", "baseline", at="eu-1")
    if not is_imported:
        return Verdict(True, f"the import is refused: {output}")
    cluster.write_updates("eu-1", *build_tallies("copy:ada", 50))
    reply = cluster.execute_command("eu-1", "ATLEAST", "copy:ada", 100)
    return Verdict(reply is None, f"after 50 distinct matches, ATLEAST copy:ada 100 replies {reply!r}, expected nil")


run_checks(check_import)

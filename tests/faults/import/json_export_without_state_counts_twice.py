"""A JSON Lines export of a tally whose `state` was removed imports as a baseline, and redelivered matches count twice.

Steps: write 50 wins, export them, and drop the field `state`. Import the file into a new tally keyspace with
`--event-id`. Redeliver the 50 matches there.
Control: the field is kept.
Promises: O19, B5.
Expected: the import is refused, or the 100-win threshold is not met.
Cause: such a row equals one of a baseline from another system.

Tags: wrong
"""

import json

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, build_tallies, run_checks

SCHEMA = '[keyspaces]\nwins = { type = "tally(100)" }\ncopy = { type = "tally(100)" }\n'


def check_import(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 50))
    row = json.loads(cluster.run_latchdb("export", "--keyspace", "wins", at="eu-1").splitlines()[0])
    row = {field: value for field, value in row.items() if IS_CONTROL or field != "state"} | {"key": "copy:ada"}
    path = cluster.write_file("import.jsonl", json.dumps(row) + "\n")
    is_imported, output = cluster.try_latchdb("import", path, "--event-id", "baseline", at="eu-1")
    if not is_imported:
        return Verdict(True, f"the import is refused: {output}")
    cluster.write_updates("eu-1", *build_tallies("copy:ada", 50))
    reply = cluster.execute_command("eu-1", "ATLEAST", "copy:ada", 100)
    return Verdict(reply is None, f"after 50 distinct matches, ATLEAST copy:ada 100 replies {reply!r}, expected nil")


run_checks(check_import)

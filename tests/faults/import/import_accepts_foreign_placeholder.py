"""`import --template` rejects the placeholders of other template languages, as a connector does.

Steps: import the wins of two players with the key template `wins:${winner}`. Then import their best scores with
`best:{{winner}}`, and their matches with the event ID `{round}-{{match}}`, both with `--ignore-others`.
Promise: O18 (every row is validated before any is written).
Expected: each import fails, or writes what the template in the notation of `import` would.
With CONTROL=1, the templates have that notation.

Tags: wrong
"""

import json

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks

SCHEMA = '[keyspaces]\nwins.type = "tally"\nbest.type = "max"\nmatches.type = "tally"\n'
FILE = "winner,round,match,score\nada,1,1,900\nada,1,2,700\nbob,1,3,20\n"
# The keyspace, the templates, and the expected value of each player.
CASES = [
    ("wins", ["key=wins:${winner}", "event_id={match}", "value=1"], {"ada": "2", "bob": "1"}),
    ("best", ["key=best:{{winner}}", "value={score}"], {"ada": "900", "bob": "20"}),
    ("matches", ["key=matches:{winner}", "event_id={round}-{{match}}", "value=1"], {"ada": "2", "bob": "1"}),
]


def correct_template(template: str) -> str:
    return template.replace("${", "{").replace("{{", "{").replace("}}", "}")


def check_templates(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    path, faults = cluster.write_file("matches.csv", FILE), []
    for keyspace, templates, expected in CASES:
        options = [f"--template={correct_template(template) if IS_CONTROL else template}" for template in templates]
        has_succeeded, _ = cluster.try_latchdb("import", path, *options, "--ignore-others", at="eu-1")
        lines = cluster.run_latchdb("export", "--keyspace", keyspace, at="eu-1").splitlines()
        rows = [json.loads(line) for line in lines if line.startswith("{")]
        values = {row["key"].partition(":")[2]: row["value"] for row in rows}
        if values != (expected if has_succeeded or IS_CONTROL else {}):
            faults.append(f"{templates[:2]} wrote {values}")
    return Verdict(not faults, f"imports that succeeded with wrong values: {faults}")


run_checks(check_templates)

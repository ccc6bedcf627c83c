"""An import stops at a long numeric ID that a spreadsheet has saved in exponent notation.

Steps: a CSV file has 17-digit IDs, which a spreadsheet rounds and saves as `7.65612E+16`. Import (a) the winners of a round, and
(b) three wins of a player, whose match IDs are such numbers.
Promises: O18, and docs/import-export.md#import (an import "stops at anything that looks like damage").
Expected: each import fails, or (a) the round is final with the real IDs, and (b) the player has three wins.
With CONTROL=1, the files have the IDs in plain digits.

Tags: wrong
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks

SCHEMA = '[keyspaces]\nrounds.type = "slots(3)"\nwins = { type = "tally", progress_cap = 100 }\n'
IDENTIFIERS = [76561198012345678, 76561198023456789, 76561198034567890]
CELLS = [str(identifier) if IS_CONTROL else f"{identifier:.5E}" for identifier in IDENTIFIERS]


def check_identifiers(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    rounds = "key,index,value\n" + "".join(f"rounds:1,{index},{cell}\n" for index, cell in enumerate(CELLS))
    wins = "key,event_id,value\n" + "".join(f"wins:ada,{cell},1\n" for cell in CELLS)
    faults = []
    for text, query, expected in [
        (rounds, ("FINAL", "rounds:1", "WAIT", 5000), list(map(str, IDENTIFIERS))),
        (wins, ("PROGRESS", "wins:ada"), len(IDENTIFIERS)),
    ]:
        has_succeeded, _ = cluster.try_latchdb("import", cluster.write_file("saved.csv", text), at="eu-1")
        if (has_succeeded or IS_CONTROL) and (reply := cluster.execute_command("eu-1", *query)) != expected:
            faults.append(f"{query[0]} {query[1]} replies {reply}, expected {expected}")
    return Verdict(not faults, f"wrong answers after a successful import: {faults}")


run_checks(check_identifiers)

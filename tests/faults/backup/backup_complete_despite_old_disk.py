"""K11: with one old disk and one stopped replica, a backup fails or has every acknowledged update.

Steps: copy the data directory of eu-2 while it is paused. Cut eu-3 off, and write 100 wins at eu-1. Kill eu-1 and eu-2,
and put the copy back. Heal, start eu-2, and run `latchdb backup` at eu-3. The disk of eu-1 is intact.
Control: eu-2 keeps its current data directory.
Promise: O13, G9.
Expected: the backup fails, or has 100 wins.

Tags: loss
"""

import json
import time

from fault_steps import (
    IS_CONTROL,
    heal_without_bytes_in_flight,
    retry_update,
    roll_back_data,
    save_data,
    wait_until_serving,
)
from harness import Cluster, Verdict, build_tallies, run_checks


def check_backup(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    cluster.run_action("partition", "eu-3", "eu-1,eu-2")
    time.sleep(4)
    retry_update(cluster, "eu-1", "TALLY", "wins:ada", 0)
    time.sleep(1)
    cluster.run_action("pause", "eu-2")
    save_data(cluster, "eu-2")
    cluster.run_action("resume", "eu-2")
    time.sleep(1)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 100))
    cluster.kill_replicas("eu-1", "eu-2")
    if not IS_CONTROL:
        roll_back_data(cluster, "eu-2")
    heal_without_bytes_in_flight(cluster)
    cluster.start_replicas("eu-2")
    wait_until_serving(cluster, ["eu-2", "eu-3"])
    time.sleep(3)

    is_complete, output = cluster.try_latchdb("backup", "wins.backup", "--timeout-seconds", 15, at="eu-3")
    if not is_complete:
        return Verdict(True, f"the backup fails: {output}")
    cluster.run_latchdb("export", "--backup-file", "wins.backup", "--output-file", "wins.jsonl")
    rows = map(json.loads, (cluster.directory / "wins.jsonl").read_text().splitlines())
    win_count = sum(int(row["value"]) for row in rows if row["key"] == "wins:ada")
    return Verdict(win_count == 100, f"the backup succeeds with {win_count} wins, expected 100 or a failure")


run_checks(check_backup)

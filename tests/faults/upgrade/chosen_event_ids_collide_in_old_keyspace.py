"""Two event IDs with one XXH3 hash count as two in a keyspace that release 0.2.0 (`LATCHDB_0_2_0`) has created.

Steps: start a cluster with 0.2.0, upgrade it, and activate the newest wire version. Send two event IDs whose XXH3 hashes
are equal under its `event_seed`.
Control: the hashes differ.
Promises: G6, Q3.
Expected: the tally has the total 2.

Tags: wrong
"""

import json
import os
import struct

import harness
from fault_steps import IS_CONTROL, retry_update
from harness import BINARY, EU_NAMES, Cluster, Verdict, run_checks

XXH3_FIRST_SECRET_WORD = 0xBE4BA423396CFEB8


def check_total(cluster: Cluster) -> Verdict:
    harness.BINARY = os.environ["LATCHDB_0_2_0"]
    cluster.start_regions("eu", "--no-proxy", schema='keyspaces.wins.type = "tally(9)"')
    harness.BINARY = BINARY
    cluster.kill_replicas(*EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    cluster.run_latchdb("replica", "activate-version", cluster.get_status("eu-1")["newest_wire_version"], at="eu-1")
    event_seed = json.loads((cluster.get_directory("eu-1") / "genesis.json").read_text())["event_seed"]
    # XXH3 multiplies the second word by 0.
    first_word = (XXH3_FIRST_SECRET_WORD + event_seed + IS_CONTROL) % 2**64
    for index in range(2):
        retry_update(cluster, "eu-1", "TALLY", "wins:ada", struct.pack("<4Q", first_word, index, 0, 0))
    total = cluster.execute_command("eu-1", "PROGRESS", "wins:ada")
    return Verdict(total == 2, f"after two events, PROGRESS replies {total!r}, expected 2")


run_checks(check_total)

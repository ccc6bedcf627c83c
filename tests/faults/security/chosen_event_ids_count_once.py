"""Two event IDs with one XXH3 hash count as two events, and a redelivery of either as none.

Steps: read `event_seed` from `genesis.json`, which spares the search that a client would need. Send two event IDs whose
XXH3 hashes are equal under it to a tally of the initial schema, and to one that `schema apply` has added. Restart every
replica, and send them again.
Promise: an acknowledged event counts, and counts once.
Expected: both tallies have the total 2.
With CONTROL=1, the hashes differ.

Tags: wrong
"""

import json
import os
import struct

from harness import EU_NAMES, Cluster, Verdict, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
XXH3_FIRST_SECRET_WORD = 0xBE4BA423396CFEB8
KEYS = ("initial:ada", "added:ada")


def check_totals(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema='keyspaces.initial.type = "tally(9)"')
    schema_path = cluster.write_file("added.toml", 'keyspaces.added.type = "tally(9)"')
    cluster.run_latchdb("schema", "apply", schema_path, at="eu-1")
    event_seed = json.loads((cluster.get_directory("eu-1") / "genesis.json").read_text())["event_seed"]
    # XXH3 multiplies the second word by 0.
    first_word = (XXH3_FIRST_SECRET_WORD + event_seed + IS_CONTROL) % 2**64
    updates = [("TALLY", key, struct.pack("<4Q", first_word, index, 0, 0)) for key in KEYS for index in range(2)]
    cluster.write_updates("eu-1", *updates)
    cluster.kill_replicas(*EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    replies = cluster.open_session("eu-2").execute_pipeline([*updates, *[("PROGRESS", key) for key in KEYS]])
    expected = ["OK"] * len(updates) + [2] * len(KEYS)
    return Verdict(replies == expected, f"expected {expected} for the redeliveries and the totals, got {replies}")


run_checks(check_totals)

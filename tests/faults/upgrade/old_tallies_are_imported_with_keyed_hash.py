"""An import of the totals of a keyspace from release 0.2.0 (`LATCHDB_0_2_0`) ends its collisions, and pays no prize twice.

Steps: under 0.2.0, ada wins the prize, and bob has one win of three. Upgrade. Seal and export the keyspace, and import its
totals into a new one. There, send bob the two event IDs of `chosen_event_ids_collide_in_old_keyspace`.
Promises: G6, Q3.
Expected: both count, and only bob gets an event.

Tags: wrong, no_control
"""

import csv
import json
import os
import struct

from fault_steps import read_events, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from resp import Error
from upgrade_support import use_executable

XXH3_FIRST_SECRET_WORD = 0xBE4BA423396CFEB8


def define_keyspace(name: str) -> str:
    return f'keyspaces.{name} = {{ type = "tally", triggers.{name} = {{ at_least = 3, groups = ["payer"] }} }}'


def check_conversion(cluster: Cluster) -> Verdict:
    with use_executable(os.environ["LATCHDB_0_2_0"]):
        cluster.start_regions("eu", "--no-proxy", schema=define_keyspace("old"))
        cluster.write_updates("eu-1", ("TALLY", "old:ada", "cup", 3), ("TALLY", "old:bob", "match"))
    cluster.kill_replicas(*EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    cluster.run_latchdb("replica", "activate-version", cluster.get_status("eu-1")["newest_wire_version"], at="eu-1")
    cluster.run_latchdb("schema", "apply", cluster.write_file("new.toml", define_keyspace("new")), at="eu-1")
    cluster.run_latchdb("schema", "seal", "old", "--yes", at="eu-1")
    export_path = cluster.get_directory("eu-1").parent / "old.csv"
    cluster.run_latchdb("export", "--keyspace", "old", "--format", "csv", "--output-file", export_path, at="eu-1")
    rows = csv.DictReader(export_path.read_text().splitlines())
    totals = "".join(f"new:{row['key'].removeprefix('old:')},{row['tally_total']}\n" for row in rows)
    import_path = cluster.write_file("new.csv", "key,value\n" + totals)
    cluster.run_latchdb("import", import_path, "--event-id", "baseline", "--acknowledge-events", at="eu-1")
    require_equal(cluster.execute_command("eu-1", "ATLEAST", "new:ada", 3), 1, "the answer for the imported total")

    event_seed = json.loads((cluster.get_directory("eu-1") / "genesis.json").read_text())["event_seed"]
    first_word = (XXH3_FIRST_SECRET_WORD + event_seed) % 2**64
    for index in range(2):
        retry_update(cluster, "eu-1", "TALLY", "new:bob", struct.pack("<4Q", first_word, index, 0, 0))
    events = read_events(cluster, "eu-1", "new", "payer", 3000)
    keys = [] if isinstance(events, Error) else [event[0] for event in events]
    return Verdict(keys == ["new:bob"], f"the feed has {events}, expected only new:bob")


run_checks(check_conversion)

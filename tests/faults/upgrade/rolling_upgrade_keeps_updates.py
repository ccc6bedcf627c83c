"""The documented rolling upgrade from release 0.5.0 (`LATCHDB_0_5_0`) loses no update and changes no answer.

Steps: while one client counts wins, increments a counter and seals rounds in two regions, replace the executable one
replica at a time. Take one replica back and forth again, and activate the newest wire version.
Promises: O7, O21, G1, G6.
Expected: no request fails, the regions switch to QUIC, every replica has every update, and the old executable then
exits with status 3.

Tags: promise, no_control
"""

import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, EU_NAMES, US_NAMES, Cluster, Verdict, import_client, run_checks, wait_until
from link_status import list_transports, wait_for_transport
from upgrade_support import list_race_positions, replace_executable, use_executable

OLD_BINARY = os.environ["LATCHDB_0_5_0"]
NAMES = (*EU_NAMES, *US_NAMES)
SCHEMA = """
[keyspaces]
wins = { type = "tally", progress_cap = 1_000_000_000 }
laps = { type = "tally", triggers.race = { at_least = 1, first = 1_000_000, groups = ["payer"] } }
shots = { type = "counter", progress_cap = 1_000_000_000 }
rounds = { type = "slots(1)" }
"""


def apply_load(cluster, stop):
    """Returns the number of iterations. Any failed request raises."""
    latchdb, count = import_client(), 0
    with latchdb.Client(cluster.list_addresses()) as client:
        while not stop.is_set():
            client.tally_event("wins:ada", str(count))
            client.tally_event(f"laps:{count}", "finish")
            client.submit_updates([latchdb.Increment("shots:ada", 1)])
            client.fill_slot(f"rounds:{count}", 0, str(count))
            count += 1
    return count


def check_upgrade(cluster: Cluster) -> Verdict:
    with use_executable(OLD_BINARY):
        cluster.start_regions("eu,us", "--no-proxy", schema=SCHEMA)
    stop = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(apply_load, cluster, stop)
        try:
            steps = [*[(name, BINARY) for name in NAMES], ("eu-1", OLD_BINARY), ("eu-1", BINARY)]
            for name, binary in steps:
                replace_executable(cluster, name, binary)
            if not wait_for_transport(cluster, NAMES, "quic"):
                return Verdict(False, f"expected only quic between regions, got {list_transports(cluster, NAMES)}")
            version = cluster.get_status("eu-1")["newest_wire_version"]
            cluster.run_latchdb("replica", "activate-version", version, at="eu-1")
            replace_executable(cluster, "us-1", BINARY)
        finally:
            stop.set()
        if error := load.exception():
            return Verdict(False, f"a request failed: {error!r}")
    count = load.result()
    checks = [(("PROGRESS", key), count) for key in ("wins:ada", "shots:ada")]
    checks += [(("FINAL", f"rounds:{index}"), [str(index)]) for index in [*range(0, count, 50), count - 1]]
    for command, expected in checks:
        if not (verdict := cluster.check_replies(NAMES, command, expected)).holds:
            return verdict
    wait_until(lambda: all(len(list_race_positions(cluster, name)) == count for name in NAMES), 20)
    positions = [list_race_positions(cluster, name) for name in NAMES]
    if sorted(positions[0].values()) != list(range(1, count + 1)) or positions != [positions[0]] * len(NAMES):
        return Verdict(False, f"expected the same {count} race positions everywhere, got {list(map(len, positions))}")
    if alarms := [alarm for name in NAMES for alarm in cluster.get_status(name)["alarms"] if "syncs" not in alarm]:
        return Verdict(False, f"expected no alarm, got {alarms}")
    cluster.kill_replicas("us-3")
    command = [OLD_BINARY, "serve", "--config", cluster.replicas["us-3"]["config_file"]]
    exit_code = subprocess.run(command, capture_output=True, timeout=60, check=False).returncode
    return Verdict(
        exit_code == 3, f"all {count} iterations count; the old executable exits with {exit_code}, expected 3"
    )


run_checks(check_upgrade)

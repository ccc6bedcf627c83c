"""The rolling upgrade from release 0.5.0 (`LATCHDB_0_5_0`) loses no update, with spanning members and with shards.

Steps: while a client with the Python library of that release counts wins, increments counters, finishes a race and seals rounds,
replace the executable one replica at a time. Take one replica back and forth again, activate the newest wire version, and
restart another.
Promises: O7, O21, G1, G5, G6, Q18.
Expected: no request fails, every replica has every update of its shard, the finishers rank in their order, and the old
executable then exits with status 3.

Tags: promise, no_control, slow
"""

import importlib
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import BINARY, Cluster, Verdict, run_checks, wait_until
from topology_fixtures import start_topology
from upgrade_support import list_race_positions, replace_executable, replace_proxy, use_executable

OLD_BINARY, OLD_COMMIT, LIBRARY_PATH = os.environ["LATCHDB_0_5_0"], "02290438", "clients/python/src"
SCHEMA = """
[keyspaces]
wins = { type = "tally", progress_cap = 1_000_000_000, survives = "failure_group" }
shots = { type = "counter", progress_cap = 1_000_000_000, survives = "SURVIVES" }
rounds = { type = "slots(1)", survives = "SURVIVES" }

[keyspaces.laps]
type = "tally"
hash_tag = "cup"
survives = "SURVIVES"
triggers.race = { at_least = 1, first = 1_000_000, groups = ["payer"] }
"""
# With two shards, these names belong to different ones.
PLAYERS = ("{a}", "{b}")


def import_old_library(cluster):
    archive = subprocess.check_output(["git", "archive", OLD_COMMIT, LIBRARY_PATH])
    subprocess.run(["tar", "-x", "-C", cluster.directory], input=archive, check=True)
    sys.path.insert(0, str(cluster.directory / LIBRARY_PATH))
    return importlib.import_module("latchdb")


def apply_load(cluster, stop):
    """Returns the number of iterations. Any failed request raises."""
    latchdb, count = import_old_library(cluster), 0
    with latchdb.Client(cluster.list_addresses()) as client:
        while not stop.is_set():
            for player in PLAYERS:
                client.tally_event(f"wins:{player}", str(count))
                client.submit_updates([latchdb.Increment(f"shots:{player}", 1)])
            client.tally_event(f"laps:{{cup}}{count}", "finish")
            client.fill_slot(f"rounds:{count}", 0, str(count))
            count += 1
    return count


def replace_executables(cluster):
    names = list(cluster.replicas)
    for name, binary in [*[(name, BINARY) for name in names], (names[0], OLD_BINARY), (names[0], BINARY)]:
        replace_executable(cluster, name, binary)
    version = cluster.get_status(names[0])["newest_wire_version"]
    cluster.run_latchdb("replica", "activate-version", version, at=names[0])
    replace_executable(cluster, names[-1], BINARY)


def check_upgrade(topology: str, cluster: Cluster) -> Verdict:
    with use_executable(OLD_BINARY):
        shards = start_topology(cluster, topology, schema=SCHEMA)
    replace_proxy(cluster)
    stop = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(apply_load, cluster, stop)
        try:
            replace_executables(cluster)
        finally:
            stop.set()
        if error := load.exception():
            return Verdict(False, f"{topology}: a request failed: {error!r}")
    count = load.result()
    checks = [(("PROGRESS", f"{keyspace}:{player}"), count) for keyspace in ("wins", "shots") for player in PLAYERS]
    checks += [(("FINAL", f"rounds:{index}"), [str(index)]) for index in [*range(0, count, 50), count - 1]]
    for command, expected in checks:
        names = shards.list_names(shards.find_shard(command[1]))
        if not (verdict := cluster.check_replies(names, command, expected)).holds:
            return verdict
    race_shard = shards.find_shard("laps:{cup}")
    expected_positions = {f"laps:{{cup}}{index}": index + 1 for index in range(count)}
    for name in shards.list_names(race_shard):
        list_positions = partial(list_race_positions, cluster, name, options=("SHARD", race_shard, shards.shard_count))
        if not wait_until(lambda: list_positions() == expected_positions, 20):
            return Verdict(False, f"{topology}: expected {count} finishers in order at {name}, got {list_positions()}")
    last_name = list(cluster.replicas)[-1]
    cluster.kill_replicas(last_name)
    command = [OLD_BINARY, "serve", "--config", cluster.replicas[last_name]["config_file"]]
    exit_code = subprocess.run(command, capture_output=True, timeout=60, check=False).returncode
    summary = f"{topology}: all {count} iterations count; the old executable exits with {exit_code}, expected 3"
    return Verdict(exit_code == 3, summary)


run_checks(partial(check_upgrade, "spanning"), partial(check_upgrade, "shards"))

"""The rolling upgrade from release 0.5.0 (`LATCHDB_0_5_0`) keeps every update, session, race position and final value.

Steps: run three regions, 30 ms apart. Three sessions send each request to a random replica, a library client counts,
and a consumer reads two races. Upgrade half of the replicas, wipe one of each release, and cut a region off. Upgrade
the rest, and take a backup. Downgrade region eu by a crash and region us in turn, upgrade again, activate the newest
wire version, and restart one replica of each region.
Promises: O7, O21, G1, G4, G5, G6, Q18.
Expected: every request succeeds within its retries, sessions read their own updates, and every replica has every update
and the first race positions that were read. Release 0.5.0 reads the backup, and exits with status 3 after the activation.

Tags: promise, no_control
"""

import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from fault_steps import list_alarms, retry_update
from harness import BINARY, EU_NAMES, US_NAMES, Cluster, Verdict, import_client, run_checks, wait_until
from resp import Error
from upgrade_support import (
    list_race_positions,
    replace_executable,
    replace_proxy,
    start_executable,
    stop_for_restart,
    use_executable,
)

OLD_BINARY = os.environ["LATCHDB_0_5_0"]
AP_NAMES = ("ap-1", "ap-2", "ap-3")
NAMES = (*EU_NAMES, *US_NAMES, *AP_NAMES)
SESSION_COUNT = 3
REQUEST_TIMEOUT_SECONDS = 30
RECONNECT_TIMEOUT_SECONDS = 5
RETRIED_CODES = ("UNREACHABLE", "UNKNOWN", "REFUSED", "LAGGING", "OVERLOADED")
RACES = {"race": "laps", "home_race": "sprints"}
SCHEMA = """
[keyspaces]
wins = { type = "tally", progress_cap = 1_000_000_000 }
shots = { type = "counter", progress_cap = 1_000_000_000 }
rounds = { type = "slots(2)" }
laps = { type = "tally", triggers.race = { at_least = 1, first = 1_000_000, groups = ["payer"] } }
home_probes = { type = "tally", home_region = "eu" }

[keyspaces.sprints]
type = "tally"
home_region = "eu"
triggers.home_race = { at_least = 1, first = 1_000_000, groups = ["payer"] }
"""


class BrokenPromiseError(Exception):
    pass


def check_equal(actual, expected, subject):
    if actual != expected:
        raise BrokenPromiseError(f"{subject}: expected {expected!r:.200}, got {actual!s:.300}")


class HomeOutages:
    """The times at which each replica may not reach region eu. Only then is `WRONGREGION` a correct refusal of `sprints`."""

    def __init__(self):
        self.end_times = dict.fromkeys(NAMES, 0)

    @contextmanager
    def record_outage(self, names):
        self.end_times |= dict.fromkeys(names, float("inf"))
        yield
        self.end_times |= dict.fromkeys(names, time.monotonic() + RECONNECT_TIMEOUT_SECONDS)


class Session:
    def __init__(self, cluster, outages, index):
        self.cluster, self.outages, self.index, self.iteration_count = cluster, outages, index, 0
        self.tokens = ["new"]

    def check_reply(self, expected, *command):
        """Sends `command` to random replicas until one decides it. Only `FINAL` may reply nil meanwhile."""
        deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
        while True:
            name, send_time = random.choice(NAMES), time.monotonic()
            reply = self.cluster.execute_command(name, *command, "AFTER", self.tokens[-1])
            is_in_outage = command[1].startswith("sprints:") and send_time < self.outages.end_times[name]
            is_pending = (reply is None and command[0] == "FINAL") or (reply == Error("WRONGREGION") and is_in_outage)
            is_retried = is_pending or (isinstance(reply, Error) and reply.code in RETRIED_CODES)
            if not is_retried or time.monotonic() > deadline:
                break
            time.sleep(0.02)
        check_equal(reply[0] if isinstance(reply, list) else reply, expected, f"{command} at {name}")
        self.tokens.append(reply[1])

    def apply_load(self, stop):
        while not stop.is_set():
            count = self.iteration_count
            key = f"{self.index}-{count}"
            self.check_reply("OK", "TALLY", f"wins:{self.index}", count)
            self.check_reply(count + 1, "PROGRESS", f"wins:{self.index}")
            for keyspace in RACES.values():
                self.check_reply("OK", "TALLY", f"{keyspace}:{key}", "finish")
            for slot_index in range(2):
                self.check_reply("OK", "FILL", f"rounds:{key}", slot_index, key)
            if count % 4 == 0:
                self.check_reply([key, key], "FINAL", f"rounds:{key}", "WAIT", 500)
            self.iteration_count += 1


def count_increments(cluster, stop):
    latchdb, count = import_client(), 0
    with latchdb.Client([cluster.get_address(name) for name in US_NAMES]) as client:
        while not stop.wait(0.005):
            client.submit_updates([latchdb.Increment(f"shots:{index}", 1) for index in range(50)])
            count += 1
    return count


def record_positions(cluster, name, first_positions):
    for trigger in RACES:
        for key, position in list_race_positions(cluster, name, trigger).items():
            check_equal(position, first_positions.setdefault(key, position), f"the position of {key} at {name}")


def read_races(cluster, stop):
    first_positions = {}
    while not stop.wait(0.1):
        with suppress(OSError):
            record_positions(cluster, random.choice(NAMES), first_positions)
    return first_positions


def upgrade_cluster(cluster, outages):
    for name in NAMES[::2]:
        replace_executable(cluster, name, BINARY)
    for name, binary in (("eu-2", OLD_BINARY), ("us-2", BINARY)):
        stop_for_restart(cluster, name)
        cluster.delete_data(name)
        start_executable(cluster, binary, name)
    with outages.record_outage(AP_NAMES):
        cluster.run_action("partition", "ap", "eu,us")
        time.sleep(3)
        cluster.run_action("heal")
    for name in NAMES[1::2]:
        replace_executable(cluster, name, BINARY)
    time.sleep(3)  # Every replica writes a checkpoint.
    cluster.run_latchdb("backup", "upgraded.backup", at="ap-1")
    with use_executable(OLD_BINARY):
        has_succeeded, output = cluster.try_latchdb("export", "--backup-file", "upgraded.backup")
    check_equal(has_succeeded, True, f"the export of the backup by release 0.5.0 ({output[-200:]})")

    with outages.record_outage((*US_NAMES, *AP_NAMES)):
        cluster.kill_replicas(*EU_NAMES)
        start_executable(cluster, OLD_BINARY, *EU_NAMES)
    for name in US_NAMES:
        replace_executable(cluster, name, OLD_BINARY)
    for name in (*EU_NAMES, *US_NAMES):
        replace_executable(cluster, name, BINARY)
    check_equal({cluster.get_status(name)["wire_version"] for name in NAMES}, {7}, "the wire version")
    cluster.run_latchdb("replica", "activate-version", cluster.get_status("eu-1")["newest_wire_version"], at="eu-1")
    for name in NAMES[::3]:
        replace_executable(cluster, name, BINARY)
    time.sleep(3)


def check_contents(cluster, sessions, increment_count, first_positions):
    keys = [f"{session.index}-{count}" for session in sessions for count in range(session.iteration_count)]
    checks = [(("PROGRESS", f"wins:{session.index}"), session.iteration_count) for session in sessions]
    checks += [(("PROGRESS", f"shots:{index}"), increment_count) for index in range(50)]
    checks += [(("FINAL", f"rounds:{key}"), [key, key]) for key in keys]
    for command, expected in checks:
        check_equal(cluster.wait_for_replies(NAMES, command, expected), [expected] * len(NAMES), str(command))
    for name in NAMES:
        for trigger in RACES:
            wait_until(lambda: len(list_race_positions(cluster, name, trigger)) == len(keys), 20)
            positions = sorted(list_race_positions(cluster, name, trigger).values())
            check_equal(positions, list(range(1, len(keys) + 1)), f"the positions of {trigger} at {name}")
        record_positions(cluster, name, first_positions)
        queries = [("ATLEAST", "wins:0", 1, "AFTER", token) for session in sessions for token in session.tokens]
        errors = {
            str(reply) for reply in cluster.open_session(name).execute_pipeline(queries) if isinstance(reply, Error)
        }
        check_equal(errors, set(), f"the errors for earlier tokens at {name}")
    check_equal([alarm for alarm in list_alarms(cluster, NAMES) if "syncs" not in alarm], [], "the alarms")
    check_equal(list(cluster.directory.glob("cluster/**/quarantine.*")), [], "the quarantined files")


def check_upgrade(cluster: Cluster) -> Verdict:
    with use_executable(OLD_BINARY):
        options = ("--round-trip-ms", 30, "--set", "settings.checkpoint_interval_ms=2000")
        cluster.start_regions("eu,us,ap", *options, schema=SCHEMA)
    replace_proxy(cluster)
    # That closes every connection between regions, and readiness does not require them.
    for name in NAMES:
        retry_update(cluster, name, "TALLY", "home_probes:1", name)
    stop, outages = threading.Event(), HomeOutages()
    sessions = [Session(cluster, outages, index) for index in range(SESSION_COUNT)]
    try:
        with ThreadPoolExecutor(SESSION_COUNT + 2) as executor:
            increments, positions = (executor.submit(task, cluster, stop) for task in (count_increments, read_races))
            futures = [increments, positions, *(executor.submit(session.apply_load, stop) for session in sessions)]
            try:
                upgrade_cluster(cluster, outages)
            finally:
                stop.set()
        check_equal([future.exception() for future in futures if future.exception()], [], "the failures of clients")
        check_contents(cluster, sessions, increments.result(), positions.result())
    except BrokenPromiseError as error:
        return Verdict(False, str(error))
    cluster.kill_replicas("us-3")
    command = [OLD_BINARY, "serve", "--config", cluster.replicas["us-3"]["config_file"]]
    exit_code = subprocess.run(command, capture_output=True, timeout=60, check=False).returncode
    summary = (
        f"{sum(session.iteration_count for session in sessions)} iterations and {increments.result()} batches count"
    )
    return Verdict(exit_code == 3, f"{summary}; release 0.5.0 exits with {exit_code}, expected 3")


run_checks(check_upgrade)

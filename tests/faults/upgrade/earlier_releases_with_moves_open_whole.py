"""Two regions that release 0.1.0, 0.2.0 or 0.3.0 has written open whole, also with cold data and an unfinished move.

Steps: under each release, write tallies, rounds, sets and counters in both regions, and acknowledge half of the events.
From 0.2.0 on, also finish a race, evict the keys, and move the rounds. Take a backup. Move the tallies, and kill every
replica before that finishes. Start this release, finish the move, activate the newest wire version, send
every tally event again, and restart. Then restore the backup.
Promises: O7, G1, G5, G6, F1, F2, Q18.
Expected: each time, the replicas have the rows, event IDs and race positions that the earlier release had.

Tags: promise, no_control, slow
"""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error
from upgrade_support import use_executable

NAMES = (*EU_NAMES, *US_NAMES)
KEY_COUNT = 2000
WINS = 'wins = { type = "tally(100)", triggers.prize = { at_least = 2, groups = ["payer"] } }\n'
ROUNDS = 'rounds = { type = "slots(2)" }\n'
RACE = 'laps = { type = "tally", triggers.race = { at_least = 1, first = 50, groups = ["payer"] } }\n'
SCHEMA = f'[keyspaces]\n{WINS}{ROUNDS}shots = {{ type = "counter" }}\nbadges = {{ type = "set", sealable = true }}\n'
MOVED_PREFIX = "moved_"


def build_wins(keyspace):
    return [("TALLY", f"{keyspace}:{key}", event) for key in range(KEY_COUNT) for event in range(1 + key % 3)]


def write_data(cluster, has_race):
    updates = build_wins("wins")
    for key in range(KEY_COUNT):
        fills = [[(0, "a")], [(0, "a"), (1, key)], [(0, "a"), (0, "b")]][key % 3]
        updates += [("FILL", f"rounds:{key}", *fill) for fill in fills]
    updates += [("TALLY", f"laps:{key}", 1) for key in range(100 * has_race)]
    for offset, name in enumerate(("eu-1", "us-1")):
        writer = cluster.execute_command(name, "WRITER")
        increments = [("INCRBY", f"shots:{key}", key + 1, "DOT", writer, key + 1) for key in range(KEY_COUNT)]
        cluster.write_updates(name, *updates[offset::2], *increments)
    time.sleep(1)
    cluster.open_session("us-2").execute_pipeline([("SADD", f"badges:{key}", key) for key in range(KEY_COUNT)])
    cluster.write_updates("us-2", *[("SEAL", f"badges:{key}") for key in range(0, KEY_COUNT, 2)])
    cluster.write_updates("eu-2", *[("FILL", f"rounds:{key}", 1, "c") for key in range(2, KEY_COUNT, 6)])
    cluster.write_updates("eu-2", *[("FEEDACK", "prize", "payer", f"wins:{key}") for key in range(1, KEY_COUNT, 3)])
    cluster.require_replies(NAMES, ("FINAL", f"badges:{KEY_COUNT - 2}"), [str(KEY_COUNT - 2)])
    time.sleep(2)


def read_contents(cluster, name, triggers):
    """Omits `MOVED_PREFIX`, and the fields of an export that not every release has."""
    lines = cluster.try_latchdb("export", at=name)[1].replace(MOVED_PREFIX, "").splitlines()
    rows = [json.loads(line) for line in lines if line.startswith("{")]
    contents = {tuple(row.get(field) for field in ("key", "index", "member", "value", "state")) for row in rows}
    connection = cluster.open_session(name)
    for trigger in triggers:
        page = ["0", True]
        while not isinstance(page, Error) and page[1]:
            page = connection.execute_command("FEED", trigger, "payer", "CURSOR", page[0], "COUNT", 4096)
            events = [] if isinstance(page, Error) else page[1]
            contents |= {(trigger, key.replace(MOVED_PREFIX, ""), *fields) for key, *fields in events}
    return contents


def move_keyspace(cluster, definition, *options):
    source = definition.split()[0]
    path = cluster.write_file("move.toml", f"[keyspaces]\n{MOVED_PREFIX}{definition}")
    arguments = ("schema", "move", source, MOVED_PREFIX + source, "--schema", path, "--yes", *options)
    return cluster.try_latchdb(*arguments, at="eu-1")


def interrupt_move(cluster):
    """Stops region us once the source refuses updates. The move cannot finish without it."""
    connection = cluster.open_session("eu-1")
    with ThreadPoolExecutor() as executor:
        move = executor.submit(move_keyspace, cluster, WINS, "--timeout-seconds", 3)
        while connection.execute_command("TALLY", "wins:0", 0) == "OK" and not move.done():
            time.sleep(0.001)
        for name in US_NAMES:
            os.kill(cluster.replicas[name]["pid"], signal.SIGSTOP)
        require_equal(move.result()[0], False, "the success of the interrupted move")
    require_equal(connection.execute_command("TALLY", "wins:0", 0), Error("REFUSED"), "an update of the source")


def write_with_release(cluster, has_moves, triggers):
    settings = ["settings.checkpoint_interval_ms=1000", *["settings.eviction_threshold_bytes=1"] * has_moves]
    options = [argument for setting in settings for argument in ("--set", setting)]
    cluster.start_regions("eu,us", "--round-trip-ms", 200, *options, schema=SCHEMA + RACE * has_moves)
    write_data(cluster, has_race=has_moves)
    if has_moves:
        require_equal(move_keyspace(cluster, ROUNDS)[0], True, "the move of the rounds")
        is_cold = wait_until(lambda: all(cluster.get_status(name)["cold_key_count"] for name in NAMES), 30)
        require_equal(is_cold, True, "cold keys at every replica")
        time.sleep(2.5)  # A checkpoint names the cold files.
    contents = read_contents(cluster, "eu-1", triggers)
    require_equal(sum(item[0] == "prize" for item in contents), KEY_COUNT // 3, "pending prizes")
    require_equal(sum(item[0] == "race" for item in contents), 50 * has_moves, "race positions")
    cluster.run_latchdb("backup", "old.backup", at="eu-1")
    if has_moves:
        interrupt_move(cluster)
    cluster.kill_replicas(*NAMES)
    return contents


def check_release(variable: str, cluster: Cluster) -> Verdict:
    has_moves = variable != "LATCHDB_0_1_0"
    triggers, names = ["prize", *["race"] * has_moves], NAMES
    with use_executable(os.environ[variable]):
        expected = write_with_release(cluster, has_moves, triggers)
    for path in (cluster.get_directory(name) / "latchdb.toml" for name in NAMES):
        path.write_text(path.read_text().replace("wide_area_copies = 2\n", ""))  # An upgrade step of release 0.2.0.
    for step in ("start", "activation", "restart", "restore"):
        if step == "restore":
            cluster.restore_backup("old.backup", *(names := EU_NAMES))
        if step == "activation":
            version = cluster.get_status("eu-1")["newest_wire_version"]
            require_equal(wait_until(lambda: cluster.get_status("eu-1")["wire_version"] >= 5, 20), True, "version 5")
            cluster.run_latchdb("replica", "activate-version", version, at="eu-1")
            cluster.write_updates("us-3", *build_wins(MOVED_PREFIX * has_moves + "wins"))
        else:
            cluster.kill_replicas(*cluster.processes)
            cluster.start_replicas(*names)
            cluster.require_readiness(*names)
        if step == "start" and has_moves and not (result := move_keyspace(cluster, WINS))[0]:
            return Verdict(False, f"{variable}: the repeated move fails: {result[1]}")
        for name in names:
            if not wait_until(lambda: read_contents(cluster, name, triggers) == expected, 20):
                difference = sorted(read_contents(cluster, name, triggers) ^ expected, key=str)
                return Verdict(False, f"{variable}, after the {step}: {name} differs in {difference[:4]}")
    return Verdict(True, f"{variable}: {len(expected)} rows and events are equal")


run_checks(*(partial(check_release, f"LATCHDB_0_{minor_version}_0") for minor_version in (1, 2, 3)))

"""The move of a cold tally that has a decided race keeps every replica near its memory limit.

Steps: under a memory limit of 16 MiB, write 4 million events to a tally whose race (`first = 3`) is decided, so that they
move to disk. Run `schema move`, and meanwhile sample the size of each store, and write new keys to another keyspace.
CONTROL=1 leaves `first` out of the trigger.
Promises: R3, R1, O12. Expected: the move is refused, or no store exceeds twice the limit.

Tags: crash
"""

import os
import subprocess
import time

from harness import BINARY, EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

MEMORY_LIMIT_BYTES = 16 << 20
KEY_COUNT, EVENTS_PER_KEY, KEYS_PER_IMPORT = 4000, 1000, 100
RACE_SETTING = "" if os.environ.get("CONTROL") == "1" else "first = 3, "
SCHEMA = """
[keyspaces.badges]
type = "set"
[keyspaces.{name}]
type = "tally"
triggers.prize = {{ at_least = 100, {race_setting}groups = ["payer"] }}
"""


def get_store_bytes(cluster: Cluster) -> list[int]:
    return [cluster.get_status(name).get("memory_bytes", 0) for name in EU_NAMES]


def write_events(cluster: Cluster) -> None:
    for start in range(0, KEY_COUNT, KEYS_PER_IMPORT):
        names = range(start, start + KEYS_PER_IMPORT)
        rows = "".join(f"wins:{name},{event},2\n" for name in names for event in range(EVENTS_PER_KEY))
        path = cluster.write_file("rows.csv", "key,event_id,value\n" + rows)
        cluster.run_latchdb("import", path, "--deliver-events", at="eu-1")


def check_move(cluster: Cluster) -> Verdict:
    schema = SCHEMA.format(name="wins", race_setting=RACE_SETTING)
    cluster.start_regions("eu", "--set", f"settings.memory_limit_bytes={MEMORY_LIMIT_BYTES}", schema=schema)
    write_events(cluster)
    has_evicted = wait_until(lambda: max(get_store_bytes(cluster)) < 0.75 * MEMORY_LIMIT_BYTES, 20)
    require_equal(has_evicted, True, "every store below 75% of the limit")

    path = cluster.write_file("move.toml", SCHEMA.format(name="wins_v2", race_setting=RACE_SETTING))
    command = [BINARY, "schema", "move", "wins", "wins_v2", "--schema", path, "--yes", "--timeout-seconds", "40"]
    command += ["--address", cluster.get_address("eu-1")]
    move = subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    peak_bytes, replies = [0] * len(EU_NAMES), []
    while move.poll() is None:
        peak_bytes = list(map(max, peak_bytes, get_store_bytes(cluster)))
        replies.append(cluster.execute_command("eu-2", "SADD", f"badges:{len(replies)}", "gold"))
        time.sleep(0.02)
    output = move.stdout.read().decode()
    require_equal(move.returncode == 0 or "memory_limit_bytes" in output, True, f"the end of the move: {output}")
    return Verdict(
        max(peak_bytes) <= 2 * MEMORY_LIMIT_BYTES,
        f"the stores reached {[size >> 20 for size in peak_bytes]} MiB under a limit of {MEMORY_LIMIT_BYTES >> 20}, "
        f"and {replies.count(Error('OVERLOADED'))} of {len(replies)} updates to another keyspace got OVERLOADED",
    )


run_checks(check_move)

"""The move of a cold keyspace with counters keeps every replica near its memory limit.

Steps: under a memory limit of 16 MiB, write and seal 48 MB of records, which move to disk. Run `schema move`, and
meanwhile sample the size of each store. With CONTROL=1, the record has a `max` instead of its `counter`.
Cause: a key with counters leaves memory only once it is final, and no key of a destination is final before the move ends.
Promises: R3, R1, O12. Expected: the move is refused, or no store exceeds twice the limit.

Tags: crash
"""

import subprocess
import time

from fault_steps import IS_CONTROL
from harness import BINARY, EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

MEMORY_LIMIT_BYTES = 16 << 20
KEY_COUNT, STEP_KEY_COUNT, MEMBER_COUNT, MEMBER_BYTES = 3000, 50, 16, 1000
SCHEMA = """
[keyspaces.{name}]
type = "record(score: {score_type}, items: set)"
sealable = true
home_region = "eu"
"""


def format_schema(name: str) -> str:
    return SCHEMA.format(name=name, score_type="max" if IS_CONTROL else "counter")


def get_store_bytes(cluster: Cluster) -> int:
    return max(cluster.get_status(name).get("memory_bytes", 0) for name in EU_NAMES)


def write_records(cluster: Cluster) -> None:
    connection, members = cluster.open_session("eu-1"), [f"{index:x<{MEMBER_BYTES}}" for index in range(MEMBER_COUNT)]
    for start in range(0, KEY_COUNT, STEP_KEY_COUNT):
        keys = [f"seasons:{index}" for index in range(start, start + STEP_KEY_COUNT)]
        additions = [("SADD", key, member, "AT", "items") for key in keys for member in members]
        for updates in (additions, [("SEAL", key) for key in keys]):
            is_written = wait_until(
                lambda updates=updates: (
                    not any(isinstance(reply, Error) for reply in connection.execute_pipeline(updates))
                ),
                60,
            )
            require_equal(is_written, True, f"acknowledgement of {updates[0][:2]}")


def check_move(cluster: Cluster) -> Verdict:
    memory_limit = f"settings.memory_limit_bytes={MEMORY_LIMIT_BYTES}"
    cluster.start_regions("eu", "--no-proxy", "--set", memory_limit, schema=format_schema("seasons"))
    write_records(cluster)
    require_equal(wait_until(lambda: get_store_bytes(cluster) < 0.75 * MEMORY_LIMIT_BYTES, 60), True, "eviction")

    path = cluster.write_file("move.toml", format_schema("moved"))
    command = [BINARY, "schema", "move", "seasons", "moved", "--schema", path, "--yes", "--timeout-seconds", "120"]
    command += ["--address", cluster.get_address("eu-1")]
    move = subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    peak_bytes = 0
    while move.poll() is None:
        peak_bytes = max(peak_bytes, get_store_bytes(cluster))
        time.sleep(0.02)
    output = move.stdout.read().decode()
    require_equal(move.returncode == 0 or "memory_limit_bytes" in output, True, f"the end of the move: {output}")
    summary = f"a store reached {peak_bytes >> 20} MiB under a limit of {MEMORY_LIMIT_BYTES >> 20}"
    return Verdict(peak_bytes <= 2 * MEMORY_LIMIT_BYTES, summary)


run_checks(check_move)

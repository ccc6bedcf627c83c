"""Eviction continues while a backup reads cold files.

Steps: with a limit of 32 MiB, close 6,000 rounds of 20 KB, most of which move to disk. Read the first half of a backup, as a
slow client does. Before the next read, add 12 MB of open sets within 3 s. CONTROL=1 starts no backup.
Promises: R1, R3. Expected: every update is acknowledged, since the rounds in memory can move to disk.

Tags: hang
"""

import json
import time
from collections import Counter

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

ROUND_COUNT, ROUND_BYTES, LIMIT_BYTES = 6_000, 20_000, 32 << 20


def send_admin_request(connection, **request):
    return next(iter(json.loads(connection.execute_command("ADMIN", json.dumps(request))).values()))


def read_half_of_backup(connection):
    backup_id, chunk_count, byte_count = send_admin_request(connection, request="begin_backup")["backup_id"], 0, 0
    while byte_count < ROUND_COUNT * ROUND_BYTES // 2:
        reply = send_admin_request(connection, request="read_backup", backup_id=backup_id, chunk_index=chunk_count)
        require_equal(reply["is_finished"], False, "the end of the backup")
        chunk_count += len(reply["chunks"])
        byte_count += sum(map(len, reply["chunks"])) * 3 // 4  # They are in Base64.


def check_updates(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", "--set", f"settings.memory_limit_bytes={LIMIT_BYTES}")
    connection = cluster.open_session("eu-1")
    for start in range(0, ROUND_COUNT, 100):
        updates = [("FILL", f"rounds:{index}", 0, "v" * ROUND_BYTES) for index in range(start, start + 100)]
        require_equal(wait_until(lambda: set(connection.execute_pipeline(updates)) == {"OK"}, 20), True, "FILL")
    time.sleep(3)
    if not IS_CONTROL:
        read_half_of_backup(connection)
    errors = Counter()
    for start in range(0, 12_000, 200):
        updates = [("SADD", f"badges:{index}", "m" * 1000) for index in range(start, start + 200)]
        errors.update(str(reply) for reply in connection.execute_pipeline(updates) if reply != 0)
        time.sleep(0.05)
    percent = 100 * cluster.get_status("eu-1")["memory_bytes"] // LIMIT_BYTES
    return Verdict(not errors, f"expected no error, got {dict(errors)}; the store is at {percent}% of its limit")


run_checks(check_updates)

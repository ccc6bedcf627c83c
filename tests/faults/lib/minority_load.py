"""The load of the scripts about the write limit of a minority."""

import os
import time

from harness import Cluster

MEMBER_BYTES = 1000
MEBIBYTE = 1 << 20
TOLERATED_MEBIBYTES = 40


def write_until_refused(cluster: Cluster, name: str) -> int:
    """Returns the acknowledged bytes, once `name` has acknowledged nothing for 3 s, or at `TOLERATED_MEBIBYTES`."""
    byte_count, acknowledged_at = 0, time.monotonic()
    while time.monotonic() < acknowledged_at + 3 and byte_count <= TOLERATED_MEBIBYTES * MEBIBYTE:
        updates = [("SADD", "badges:ada", os.urandom(MEMBER_BYTES)) for _ in range(200)]
        if acknowledged_count := cluster.open_session(name).execute_pipeline(updates).count(0):
            byte_count, acknowledged_at = byte_count + acknowledged_count * MEMBER_BYTES, time.monotonic()
        else:
            time.sleep(0.2)
    return byte_count

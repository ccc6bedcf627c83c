"""A replica with an empty disk keeps a bounded part of the counters of its state delta in memory.

Steps: with inbox_bytes = 8 MiB, write 48 MB of `map(counter)` boards. eu-3 returns with an empty disk, and logs the size of
its queue at the end of the download. With CONTROL=1, the boards are of type `map(max)`.
Promise: R1.
Expected: the queue has less than three times `inbox_bytes`.

Tags: crash
"""

import os
import re
import time

from convergence import build_options, write_with_retries
from harness import Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
INBOX_BYTES, BOARD_COUNT, MEMBER_COUNT, MEMBER_BYTES = 8 << 20, 96, 500, 1000
SCHEMA = f'[keyspaces]\nboard = {{ type = "map({"max" if IS_CONTROL else "counter"})", sealable = true }}\n'
SETTINGS = {
    "checkpoint_interval_ms": 500,
    "replication.inbox_bytes": INBOX_BYTES,
    "replication.cache_bytes_per_region": 1 << 20,
}


def check_queue(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *build_options(SETTINGS), schema=SCHEMA)
    connection = cluster.open_session("eu-1")
    writer_id = connection.execute_command("WRITER")
    for index in range(BOARD_COUNT):
        updates = []
        for sequence in range(index * MEMBER_COUNT + 1, (index + 1) * MEMBER_COUNT + 1):
            options = () if IS_CONTROL else ("DOT", writer_id, sequence)
            member = os.urandom(MEMBER_BYTES)
            updates.append(("MAX" if IS_CONTROL else "INCRBY", f"board:{index}", 1, *options, "AT", member))
        write_with_retries(connection, updates)
    time.sleep(4)
    cluster.kill_replicas("eu-3")
    cluster.delete_data("eu-3")
    cluster.start_replicas("eu-3")
    cluster.require_readiness("eu-3")
    sizes = [int(size) for size in re.findall(r"queued_bytes=(\d+)", (cluster.directory / "eu-3.log").read_text())]
    require_equal(bool(sizes), True, "download of a state delta")
    return Verdict(
        max(sizes) < 3 * INBOX_BYTES, f"eu-3 queued {max(sizes)} bytes, expected less than {3 * INBOX_BYTES}"
    )


run_checks(check_queue)

"""A replica repairs a flipped bit of a cold file in place, without any peer.

Steps: move 4,000 rounds of 1,000 bytes to cold files. Kill eu-2 and eu-3. Flip one bit in each cold file of eu-1, and read
every round there. With CONTROL=1, no bit is flipped.
Promise: R4.
Expected: every round is readable, no alarm names a damaged file, and a file has its original bytes again.

Tags: promise
"""

import os

from cold_corruption import find_data_offset, flip_bit, list_cold_files
from convergence import build_options, write_with_retries
from fault_steps import IS_CONTROL, list_alarms
from harness import Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = 'keyspaces.rounds.type = "slots(1)"'
VALUES = [os.urandom(500).hex() for _ in range(4000)]


def check_repair(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options({"eviction_threshold_bytes": 0}), schema=SCHEMA)
    connection = cluster.open_session("eu-1")
    write_with_retries(connection, [("FILL", f"rounds:{index}", 0, value) for index, value in enumerate(VALUES)])
    is_cold = wait_until(lambda: cluster.get_status("eu-1")["cold_key_count"] == len(VALUES), 60)
    require_equal(is_cold, True, "eviction of every round")
    cluster.kill_replicas("eu-2", "eu-3")
    # The inputs of a merge stay until a checkpoint, and are not read.
    originals = {path: path.read_bytes() for path in list_cold_files(cluster, "eu-1")}
    for path in [] if IS_CONTROL else originals:
        flip_bit(path, find_data_offset(path, 0.4)[0])
    replies = connection.execute_pipeline([("FINAL", f"rounds:{index}") for index in range(len(VALUES))])
    wrong_count = sum(reply != [value] for reply, value in zip(replies, VALUES, strict=True))
    alarms = [alarm for alarm in list_alarms(cluster, ["eu-1"]) if "damaged" in alarm]
    intact_count = sum(path.exists() and path.read_bytes() == contents for path, contents in originals.items())
    summary = (
        f"{wrong_count} rounds are unreadable, expected 0; alarms {alarms}, expected none; "
        f"{intact_count} of {len(originals)} files have their original bytes, expected at least 1"
    )
    return Verdict(wrong_count == 0 and not alarms and intact_count > 0, summary)


run_checks(check_repair)

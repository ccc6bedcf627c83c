"""Rounds that fill under a memory limit are all sealed by `seal_after`, and leave memory.

Steps: under a memory limit of 32 MiB, fill the first slot of 300,000 rounds with 64 bytes, so that many move to disk.
Then fill their second slot.
Kill one replica half-way through the second pass, and start it at the end.
Promise: Q49.
Expected: every round fires its event, and the replicas have one digest.

Tags: hang, slow, no_control
"""

import time

from convergence import measure_convergence
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from scale_support import BATCH_LENGTH, encode_acknowledgement, encode_fill, load_updates

ROUND_COUNT = 300_000
FIRST_VALUE = b"player-1" * 8
SCHEMA = """
[keyspaces.rounds]
type = "slots(2)"
seal_after = "500ms"
triggers.decided = { outcome = "decided", groups = ["brackets"] }
"""


def check_rounds(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", "--set", f"settings.memory_limit_bytes={32 << 20}", schema=SCHEMA)
    address, keys = cluster.get_address("eu-2"), [b"rounds:%d" % index for index in range(ROUND_COUNT)]
    load_updates(address, (encode_fill(key, 0, FIRST_VALUE) for key in keys), timeout_seconds=120)
    has_evicted = wait_until(lambda: cluster.get_counter("eu-2", "cold_flushed_bytes") > 1 << 20, 30)
    require_equal(has_evicted, True, "eviction of incomplete rounds")
    for start in range(0, ROUND_COUNT, BATCH_LENGTH):
        if start == ROUND_COUNT // 2:
            cluster.kill_replicas("eu-1")
        batch = keys[start : start + BATCH_LENGTH]
        load_updates(address, (encode_fill(key, 1, b"player-2") for key in batch), timeout_seconds=120)
        # A FEEDACK succeeds only once its round is decided.
        load_updates(address, (encode_acknowledgement(key, b"decided", b"brackets") for key in batch))
    cluster.start_replicas("eu-1")
    cluster.require_readiness("eu-1")
    seconds = measure_convergence(cluster, EU_NAMES, time.monotonic(), 60)
    return Verdict(seconds < 60, f"{ROUND_COUNT} rounds are decided, and the digests are equal after {seconds:.1f} s")


run_checks(check_rounds)

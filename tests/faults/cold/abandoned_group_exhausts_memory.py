"""Dropping a consumer group that has no consumer frees the memory that its events hold.

Steps: the trigger of a keyspace of rounds has the groups `brackets` and `analytics`. Under a memory limit of 64 MiB, play rounds that only
`brackets` acknowledges, until they are refused. Drop `analytics`, play as many again, and restart a replica.
With CONTROL=1, the group is dropped before the first round.
Promise: Q50.
Expected: the drop needs `--discard-events`. Afterwards all rounds and a win in another keyspace are accepted, and the digests are equal.

Tags: hang, slow
"""

import itertools
import time

from convergence import measure_convergence
from fault_steps import IS_CONTROL, restart_after_kill, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from scale_support import BATCH_LENGTH, encode_acknowledgement, encode_fill, load_updates

MAX_BATCH_COUNT, MEMORY_LIMIT_BYTES = 150, 64 << 20
DROP_COMMAND = ("schema", "drop-group", "decided", "analytics", "--yes")
SCHEMA = """
[keyspaces]
wins = { type = "tally(100)", triggers.prize = { at_least = 100, groups = ["payer"] } }
rounds = { type = "slots(1)", triggers.decided = { outcome = "decided", groups = ["brackets", "analytics"] } }
"""


def play_rounds(cluster: Cluster, batch_indexes: range, timeout_seconds: float) -> int:
    """Returns the number of batches that were accepted before a refusal at the memory limit."""
    address = cluster.get_address("eu-1")
    for count, index in enumerate(batch_indexes):
        keys = [
            b"rounds:%d" % number for number in itertools.islice(itertools.count(index * BATCH_LENGTH), BATCH_LENGTH)
        ]
        try:
            load_updates(address, (encode_fill(key, 0, b"player-1") for key in keys), timeout_seconds)
        except RuntimeError as error:
            if "memory_limit" not in str(error):
                raise
            return count
        load_updates(address, (encode_acknowledgement(key, b"decided", b"brackets") for key in keys))
    return len(batch_indexes)


def check_rounds(cluster: Cluster) -> Verdict:
    options = ("--no-proxy", "--set", f"settings.memory_limit_bytes={MEMORY_LIMIT_BYTES}")
    cluster.start_regions("eu", *options, schema=SCHEMA)
    batch_count = 0
    if not IS_CONTROL:
        batch_count = play_rounds(cluster, range(MAX_BATCH_COUNT), timeout_seconds=10)
        require_equal(batch_count < MAX_BATCH_COUNT, True, "a refusal at the memory limit")
        is_dropped, output = cluster.try_latchdb(*DROP_COMMAND, at="eu-2")
        if is_dropped or "--discard-events" not in output:
            return Verdict(False, f"with pending events, the drop prints {output!r}")
    cluster.run_latchdb(*DROP_COMMAND, "--discard-events", at="eu-2")
    later_batches = range(batch_count, 2 * max(batch_count, 40))
    later_count = play_rounds(cluster, later_batches, timeout_seconds=75)
    retry_update(cluster, "eu-1", "TALLY", "wins:" + "n" * 100, "match-1")
    restart_after_kill(cluster, "eu-3")
    seconds = measure_convergence(cluster, EU_NAMES, time.monotonic(), 90)
    summary = (
        f"{batch_count * BATCH_LENGTH} rounds fill the memory; {later_count} of {len(later_batches)} later batches are accepted; "
        f"the digests are equal after {seconds:.1f} s"
    )
    return Verdict(later_count == len(later_batches) and seconds < 90, summary)


run_checks(check_rounds)

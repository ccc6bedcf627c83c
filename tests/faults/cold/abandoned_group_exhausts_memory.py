"""A consumer group without a consumer stops no update, and can be dropped while its events are on disk.

Steps: the trigger of a keyspace of rounds has the groups `brackets` and `analytics`. Under a memory limit of 64 MiB, play 1.5 million
rounds that only `brackets` acknowledges. Drop `analytics`, play 400,000 more, and restart a replica.
With CONTROL=1, the group is dropped before the first round.
Promises: R3 and Q50.
Expected: all rounds and a win in another keyspace are accepted. The drop needs `--discard-events`, and the digests are equal afterwards.

Tags: hang, slow
"""

import time

from convergence import measure_convergence
from fault_steps import IS_CONTROL, restart_after_kill, retry_update
from harness import EU_NAMES, Cluster, Verdict, run_checks
from scale_support import BATCH_LENGTH, encode_acknowledgement, encode_fill, load_updates

BATCH_COUNT, LATER_BATCH_COUNT, MEMORY_LIMIT_BYTES = 150, 40, 64 << 20
DROP_COMMAND = ("schema", "drop-group", "decided", "analytics", "--yes")
SCHEMA = """
[keyspaces]
wins = { type = "tally(100)", triggers.prize = { at_least = 100, groups = ["payer"] } }
rounds = { type = "slots(1)", triggers.decided = { outcome = "decided", groups = ["brackets", "analytics"] } }
"""


def play_rounds(cluster: Cluster, batch_indexes: range) -> int:
    """Returns the number of batches that were accepted before a lasting refusal at the memory limit."""
    address = cluster.get_address("eu-1")
    for count, index in enumerate(batch_indexes):
        keys = [b"rounds:%d" % number for number in range(index * BATCH_LENGTH, (index + 1) * BATCH_LENGTH)]
        try:
            load_updates(address, (encode_fill(key, 0, b"player-1") for key in keys), timeout_seconds=75)
        except RuntimeError as error:
            if "memory_limit" not in str(error):
                raise
            return count
        load_updates(address, (encode_acknowledgement(key, b"decided", b"brackets") for key in keys))
    return len(batch_indexes)


def check_rounds(cluster: Cluster) -> Verdict:
    options = ("--no-proxy", "--set", f"settings.memory_limit_bytes={MEMORY_LIMIT_BYTES}")
    cluster.start_regions("eu", *options, schema=SCHEMA)
    if not IS_CONTROL:
        if (batch_count := play_rounds(cluster, range(BATCH_COUNT))) < BATCH_COUNT:
            return Verdict(False, f"{batch_count * BATCH_LENGTH} rounds fill the memory")
        retry_update(cluster, "eu-1", "TALLY", "wins:" + "m" * 100, "match-1")
        is_dropped, output = cluster.try_latchdb(*DROP_COMMAND, at="eu-2")
        if is_dropped or "--discard-events" not in output:
            return Verdict(False, f"with pending events, the drop prints {output!r}")
    cluster.run_latchdb(*DROP_COMMAND, "--discard-events", at="eu-2")
    later_count = play_rounds(cluster, range(BATCH_COUNT, BATCH_COUNT + LATER_BATCH_COUNT))
    retry_update(cluster, "eu-1", "TALLY", "wins:" + "n" * 100, "match-1")
    restart_after_kill(cluster, "eu-3")
    seconds = measure_convergence(cluster, EU_NAMES, time.monotonic(), 90)
    summary = f"{later_count} of {LATER_BATCH_COUNT} batches after the drop are accepted; the digests are equal after {seconds:.1f} s"
    return Verdict(later_count == LATER_BATCH_COUNT and seconds < 90, summary)


run_checks(check_rounds)

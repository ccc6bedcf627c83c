"""A consumer group without a consumer stops no update, and can be dropped while its events are on disk.

Steps: the trigger of a keyspace of rounds has the groups `brackets` and `analytics`. Under a memory limit of 64 MiB, play 1.5 million
rounds that only `brackets` acknowledges. Drop `analytics`, play 800,000 more, and restart a replica.
In a second cluster, drop the group while a set fills the memory. In a third, which evicts all that it can, drop it while
the events of 100,000 rounds are in memory. With CONTROL=1, the first drop precedes all rounds.
Promises: R3 and Q50.
Expected: all rounds and a win in another keyspace are accepted. The drop needs `--discard-events`, and the digests are equal afterwards.
The third drop moves every round to disk, and frees over half of the memory.

Tags: hang, slow
"""

import time

from convergence import measure_convergence
from fault_steps import IS_CONTROL, restart_after_kill, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from memory_limits import add_members
from resp import Error
from scale_support import BATCH_LENGTH, encode_acknowledgement, encode_fill, load_updates

BATCH_COUNT, LATER_BATCH_COUNT, MEMORY_LIMIT_BYTES = 150, 80, 64 << 20
OPTIONS = ("--no-proxy", "--set", f"settings.memory_limit_bytes={MEMORY_LIMIT_BYTES}")
DROP_COMMAND = ("schema", "drop-group", "decided", "analytics", "--yes")
SCHEMA = """
[keyspaces]
badges = { type = "set", sealable = true }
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
    cluster.start_regions("eu", *OPTIONS, schema=SCHEMA)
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


def check_drop_at_memory_limit(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *OPTIONS, schema=SCHEMA)
    require_equal(play_rounds(cluster, range(1)), 1, "the count of accepted batches")

    def is_memory_full() -> bool:
        return add_members(cluster, "eu-2") == 0 and cluster.get_status("eu-2")["has_reached_memory_limit"]

    require_equal(wait_until(is_memory_full, 60), True, "a refusal at the memory limit")
    cluster.run_latchdb(*DROP_COMMAND, "--discard-events", at="eu-2")
    return cluster.check_replies(EU_NAMES, ("FEED", "decided", "analytics"), Error("RETIRED"))


def check_freed_memory(cluster: Cluster) -> Verdict:
    """A backlog moves to disk only near the memory limit, so here only the drop can free it."""
    cluster.start_regions("eu", *OPTIONS, "--set", "settings.eviction_threshold_bytes=0", schema=SCHEMA)
    require_equal(play_rounds(cluster, range(10)), 10, "the count of accepted batches")
    require_equal(measure_convergence(cluster, EU_NAMES, time.monotonic(), 60) < 60, True, "equal digests")
    time.sleep(3)  # Eviction has had its chance.

    def list_values(field: str) -> list[int]:
        return [cluster.get_status(name)[field] for name in EU_NAMES]

    old_bytes = min(list_values("memory_bytes"))
    require_equal(list_values("cold_key_count"), [0] * 3, "the counts of cold rounds before the drop")
    cluster.run_latchdb(*DROP_COMMAND, "--discard-events", at="eu-2")

    def is_memory_freed() -> bool:
        return (
            min(list_values("cold_key_count")) == 10 * BATCH_LENGTH and max(list_values("memory_bytes")) < old_bytes / 2
        )

    is_freed = wait_until(is_memory_freed, 60)
    return Verdict(is_freed, f"the drop leaves {list_values('memory_bytes')} of {old_bytes} bytes")


run_checks(check_rounds, check_drop_at_memory_limit, check_freed_memory)

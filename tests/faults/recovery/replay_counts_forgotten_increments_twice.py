"""The runbook's replay after a lost region counts no surviving increment twice, also if the writer has skipped sequences.

Steps: a writer of us sends 17,000 increments whose sequences are the even offsets of a queue. All reach eu. Destroy us, and declare
that. Follow the runbook: send the increments to eu-1 again, and then those that got `not_counted` with a new writer.
CONTROL=1 uses consecutive sequences.
Promises: G6, B5; docs/runbook.md#replay-and-accept-a-loss.
Expected: the total stays 17,000, so `ATLEAST 20000` is not yes. The next sequence, which us never got, gets `not_counted`.
The newest 4,096 increments, which docs/guarantees.md#counter-retries says a replica remembers, get `DUPLICATE`.

Tags: wrong
"""

from collections.abc import Iterable

from fault_steps import IS_CONTROL, create_writer
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks
from members_support import count_uncounted_replies, require_member_change, wait_for_loss_alarms
from resp import Command, Error

SCHEMA = 'keyspaces.shots = { type = "counter", progress_cap = 1_000_000 }'
INCREMENT_COUNT = 17_000
REMEMBERED_COUNT = INCREMENT_COUNT if IS_CONTROL else 4096
THRESHOLD = 20_000


def build_increments(writer_id: str, sequences: Iterable[int]) -> list[Command]:
    return [("INCRBY", "shots:ada", 1, "DOT", writer_id, sequence) for sequence in sequences]


def check_replay(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    step = 1 if IS_CONTROL else 2
    writer_id = create_writer(cluster, "us-2")
    increments = build_increments(writer_id, range(step, step * INCREMENT_COUNT + 1, step))
    cluster.write_updates("us-2", *increments)
    cluster.require_replies(EU_NAMES, ("PROGRESS", "shots:ada"), INCREMENT_COUNT)
    cluster.kill_replicas(*US_NAMES)
    require_member_change(cluster, "eu-1", "declare-destroyed", *US_NAMES, "--yes")
    require_equal(wait_for_loss_alarms(cluster, EU_NAMES), True, "logs_lost in eu")

    replies = cluster.open_session("eu-1").execute_pipeline(increments)
    uncounted_count = count_uncounted_replies(replies)
    duplicate_count = replies[-REMEMBERED_COUNT:].count(Error("DUPLICATE"))
    other_codes = {repr(reply) for reply in replies} - {"DUPLICATE", "EXPIRED"}
    require_equal(other_codes, set(), "other replies to the replay")
    unused_replies = cluster.open_session("eu-1").execute_pipeline(
        build_increments(writer_id, [step * (INCREMENT_COUNT + 1)])
    )
    if uncounted_count:
        cluster.write_updates("eu-1", *build_increments(create_writer(cluster, "eu-1"), range(1, uncounted_count + 1)))
    cluster.accept_loss("eu-1")
    total = cluster.execute_command("eu-1", "PROGRESS", "shots:ada")
    answer = cluster.execute_command("eu-1", "ATLEAST", "shots:ada", THRESHOLD)
    return Verdict(
        total == INCREMENT_COUNT
        and count_uncounted_replies(unused_replies) == 1
        and duplicate_count == REMEMBERED_COUNT,
        f"{uncounted_count} increments that have counted get not_counted; the total is {total!r}, expected {INCREMENT_COUNT}; "
        f"ATLEAST {THRESHOLD} replies {answer!r}; an unused sequence gets {unused_replies[0]}; "
        f"{duplicate_count} of the newest {REMEMBERED_COUNT} get DUPLICATE",
    )


run_checks(check_replay)

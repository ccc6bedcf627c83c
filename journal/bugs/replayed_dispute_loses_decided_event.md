# A dispute that is replayed after `--no-backfill` gives no `decided` event (open)

**Found** as the cost of [an earlier fix](replayed_no_backfill_skips_later_rounds.md).

**Symptom.** After a restore, a round is closed when the operator repeats `schema apply --no-backfill`. A later replayed result disputes it. The group gets no
event for its ruling, although the lost cluster would have delivered one.

**Cause.** The activation acknowledges each closed round without a conflict, before it is final. An acknowledgement cannot be withdrawn.

**Designs that were rejected, without a patch.**

| Design | Why not |
|---|---|
| Acknowledge no round of a `decided` trigger | Every skipped round would be delivered. |
| Refuse the late result | The lost cluster had acknowledged it. |
| Ignore the acknowledgement of a disputed round | It looks like one that follows a delivery, so each ruling would be delivered forever. |
| A second kind of acknowledgement, which holds only without a conflict | It would be a fix. It needs a new record in batches, checkpoints, state deltas, cold files and backups, which was too large a change to test in time. |

**Mitigation.** The lost cluster activated the group only once that round was final, so it had accepted the disputing result by then. The steps of
docs/backup.md now replay such results before the command, and the event is then delivered.

**Tests.** The store tests `group_without_backfill_gets_the_ruling_of_a_dispute_that_is_replayed_before_it`, and `.._after_it`, which is expected to fail.

# A removal raised a false `logs_lost`, and could hide a true one

**Found by** the simulator, as two of the 30,000 schedules from seed 60000000 on, at `d7b751b4`. They had unrelated causes. The first guess, that the
evidence of rollbacks in checkpoints was a regression, was wrong for both.

## Seed 60000038: a removal was never confirmed

- **Sequence:** a removal passed its first check. One witness then stopped, so the second check timed out. Another witness, which had passed that check, lost
  its disk. The stopped one returned, and found two logs gone since it had last seen them.
- **Cause:** only the process of the first check can tell a removal from `declare-destroyed`, and its check ended with the request. The operator repeated the request at
  other replicas, where it succeeded and confirmed nothing.
- **Fix:** the second check outlives its request. It ends 4 s after the last witness has answered.
- **Test:** `removal_that_timed_out_raises_no_alarm_after_the_loss_of_a_disk_that_it_has_checked`.
- **Limit:** if that process ends first, the removal stays unconfirmed. A concurrent loss of a disk then raises the alarm, since no member can exclude a loss.
  From wire version 7 on, [fences](interrupted_removal_raises_logs_lost.md) prevent that.

## A loss between the two checks raised no alarm

The question of when the longer check must fail led to this bug, which no schedule had shown.

- **Sequence:** the removed replica still runs, and commits updates with a witness that was cut off after the first check. That witness loses its disk.
- **Cause:** its empty log passed the second check. No member had seen the two unreachable while both were members, so none had an exposed pair.
- **Fix:** a witness that loses its log before its second report gets a loss record. Its report counts only once it has answered for its earlier processes.
- **Test:** `repeated_removal_hides_no_loss_of_a_disk_that_it_has_yet_to_check`.
- **Cost:** the alarm also follows if the removed replica had really stopped, which no member can know. Four `Removal` rounds among about 30,000 seeds lost a disk in that interval.
  The fences prevent that too, so the simulator accepts no such record.

## Seed 60012369: a mirror took an old report for proof of its own rollback

The removal of a region played no part.

- **Sequence:** the second mirror of a stream restarted. The first mirror reported two batches, and then committed two more with the origin. A witness in another region
  reported four. The origin was rolled back, and reported none. No holder seemed to have the fourth batch, which [proves two rollbacks](../rollback-witnesses.md).
- **Cause:** the reports from before the origin's restart are discarded at the next tick, and the report of its new process arrived before that tick.
- **Fix:** that report counts only after the discard.
- **Test:** `report_from_before_the_restart_of_the_origin_proves_no_rollback_of_the_second_mirror`.
